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
    /// Places in the group whose players have moved away.
    vacant: Vec<usize>,
    /// The tick, and the place in the order.
    next: (u64, usize),
}

impl Line {
    /// Gives the newcomer's place in the group. In a line that was empty, they have no turn before `now`.
    pub fn add(&mut self, first_moment: Time, now: Time) -> usize {
        let place = self.order.partition_point(|&(other, _)| other <= first_moment);
        let index = self.vacant.pop().unwrap_or(self.places.len());
        self.order.insert(place, (first_moment, index));
        self.places.resize(self.places.len().max(index + 1), 0);
        self.renumber_from(place);
        self.next.1 += usize::from(place < self.next.1);
        while self.order.len() == 1 && self.next_moment() < now {
            self.next.0 += 1;
        }
        index
    }

    pub fn remove(&mut self, index: usize) {
        let place = std::mem::take(&mut self.places[index]);
        self.order.remove(place);
        self.vacant.push(index);
        self.renumber_from(place);
        self.next.1 -= usize::from(place < self.next.1);
        if self.next.1 == self.order.len() {
            self.next = (self.next.0 + 1, 0);
        }
    }

    fn renumber_from(&mut self, place: usize) {
        (place..).zip(&self.order[place..]).for_each(|(place, &(_, index))| self.places[index] = place);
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
    fn those_who_stay_in_a_line_have_every_turn_while_others_go_and_come() {
        let (mut line, mut turns, mut rng) = (Line::default(), Vec::new(), fastrand::Rng::with_seed(1));
        let mut last_ticks = std::collections::BTreeMap::new();
        for now in 0..20_000 {
            match rng.choice(last_ticks.keys().copied()).filter(|_| rng.usize(..80) < last_ticks.len()) {
                Some(index) => drop((line.remove(index), last_ticks.remove(&index))),
                None if rng.u8(..20) == 0 => {
                    let index = line.add(Time(rng.u64(..33_000)), Time(now * 1000));
                    assert_eq!(last_ticks.insert(index, None), None);
                }
                None => {}
            }
            line.take_turns_through(now, &mut turns);
            for &(tick, index) in &turns {
                let last = last_ticks.get_mut(&index).expect("it is in the line").replace(tick);
                assert!(last.is_none_or(|last| last + 1 == tick) && tick.abs_diff(now * 30 / 1000) <= 1);
            }
            assert!(last_ticks.values().flatten().all(|last| last + 2 >= now * 30 / 1000));
        }
    }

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
