//! The order in which a group's players act in each tick.

use quayside_wire::Time;

use super::player::moment;

/// A tick of the script, and the player whose turn it is, by their place in the group.
pub type Turn = (u64, usize);

#[derive(Default)]
pub struct Line {
    /// Each one's first moment, which can be read here without fetching the player, and their place in the group.
    order: Vec<(Time, usize)>,
    /// Where each is in that.
    places: Vec<usize>,
    /// The tick, and the place in the order.
    next: (u64, usize),
}

impl Line {
    /// For the group's next player. In a line that was empty, they have no turn before `now`.
    pub fn add(&mut self, first_moment: Time, now: Time) {
        let place = self.order.partition_point(|&(other, _)| other <= first_moment);
        self.order.insert(place, (first_moment, self.places.len()));
        self.places.push(place);
        (place..).zip(&self.order[place..]).for_each(|(place, &(_, index))| self.places[index] = place);
        self.next.1 += usize::from(place < self.next.1);
        while self.order.len() == 1 && self.next_moment() < now {
            self.next.0 += 1;
        }
    }

    pub fn next_moment(&self) -> Time {
        self.order.get(self.next.1).map_or(Time::NEVER, |&(first, _)| moment(first, self.next.0))
    }

    /// How many turns after the first of these players the second has theirs.
    pub fn turns_between(&self, first: usize, second: usize) -> usize {
        let [first, second] = [first, second].map(|index| self.places[index]);
        if second < first { second + self.order.len() - first } else { second - first }
    }

    /// Replaces `turns` with those that are due by the end of this millisecond.
    pub fn take_turns_through(&mut self, millisecond: u64, turns: &mut Vec<Turn>) {
        turns.clear();
        while self.next_moment().0 / 1000 <= millisecond {
            let (tick, place) = self.next;
            turns.push((tick, self.order[place].1));
            self.next = if place + 1 < self.order.len() { (tick, place + 1) } else { (tick + 1, 0) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_join_a_line_have_a_turn_in_every_later_tick_and_nobody_has_two() {
        let (mut line, mut turns, mut all) = (Line::default(), Vec::new(), Vec::new());
        let newcomers = [(100, 20), (110, 5), (125, 30), (140, 1), (150, 20)];
        for now in 0..400 {
            for (_, phase) in newcomers.iter().filter(|&&(comes, _)| comes == now) {
                line.add(Time(phase * 1000), Time(now * 1000));
            }
            line.take_turns_through(now, &mut turns);
            all.extend_from_slice(&turns);
        }
        for (index, (comes, _)) in newcomers.into_iter().enumerate() {
            let ticks = Vec::from_iter(all.iter().filter(|it| it.1 == index).map(|it| it.0));
            assert_eq!(ticks, Vec::from_iter(ticks[0]..12), "player {index}");
            assert!(ticks[0].abs_diff(comes * 30 / 1000) <= 1, "player {index} begins in tick {}", ticks[0]);
        }
    }
}
