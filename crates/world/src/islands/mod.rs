//! Islands: bodies that touch, directly or through others, followed from tick to tick.
//!
//! They are found afresh in every tick, which costs less than the step that found the touches. Nothing in
//! the step depends on them: they say only what is best stepped together.

mod wholeness;

use std::cmp::Reverse;

use crate::{Body, BodyId, Groups, Tick, Touch};
pub use wholeness::{Count, Wholeness};

/// Two or more bodies in contact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Island {
    pub size: u32,
    /// When it formed. An island lives on in its *heir*: the next tick's island that has the most of its
    /// bodies, and at least two. The heir of several is as old as the one that gave it the most.
    pub since: Tick,
}

/// What happened between two ticks. Here a body on its own counts as an island of one, so three that come
/// together are two merges, whatever their sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Churn {
    pub merges: u32,
    pub splits: u32,
}

/// The islands of the latest tick. It knows bodies by id, so they may come, go and change order.
#[derive(Clone, Debug, Default)]
pub struct Islands {
    tick: Tick,
    /// In the order of their lowest ids.
    islands: Vec<Island>,
    /// By id.
    members: Vec<Member>,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    id: BodyId,
    /// Where it was among the bodies that were observed.
    index: u32,
    island: u32,
    /// Since when it has been in that island without a break.
    since: Tick,
}

/// How many bodies went from an island of the tick before to one of this tick.
#[derive(Clone, Copy, Debug)]
struct CarryOver {
    from: u32,
    to: u32,
    bodies: usize,
}

impl Islands {
    /// Takes in the next tick. The touches' indices are into `bodies`.
    pub fn observe(
        &mut self,
        tick: Tick,
        bodies: &[Body],
        touches: impl IntoIterator<Item = Touch>,
    ) -> Churn {
        let (old_islands, old_members) =
            (std::mem::take(&mut self.islands), std::mem::take(&mut self.members));
        self.tick = tick;
        self.find(bodies, touches);
        let stayers = stayers(&old_members, &self.members);
        let carry_overs =
            carry_overs(stayers.iter().map(|&(was, is)| (old_members[was].island, self.members[is].island)));
        let ancestors = ancestors(self.islands.len(), &carry_overs);
        for &(was, is) in &stayers {
            let (was, is) = (old_members[was], &mut self.members[is]);
            if ancestors[is.island as usize] == Some(was.island) {
                is.since = was.since;
                self.islands[is.island as usize].since = old_islands[was.island as usize].since;
            }
        }

        let beyond_one_each = |members: &[Member], islands: &[Island]| {
            carry_overs.len() + members.len() - stayers.len() - islands.len()
        };
        Churn {
            merges: beyond_one_each(&self.members, &self.islands) as u32,
            splits: beyond_one_each(&old_members, &old_islands) as u32,
        }
    }

    pub fn list(&self) -> &[Island] {
        &self.islands
    }

    /// Everyone who is in an island, by id: its index among the observed bodies, and its island's in
    /// [`Islands::list`].
    pub fn members(&self) -> impl Iterator<Item = (usize, usize)> {
        self.members.iter().map(|member| (member.index as usize, member.island as usize))
    }

    pub fn of(&self, body: BodyId) -> Option<Island> {
        let at = self.members.binary_search_by_key(&body, |member| member.id).ok()?;
        Some(self.islands[self.members[at].island as usize])
    }

    /// The size of the largest, or 0.
    pub fn largest(&self) -> usize {
        self.islands.iter().map(|island| island.size as usize).max().unwrap_or(0)
    }

    fn find(&mut self, bodies: &[Body], touches: impl IntoIterator<Item = Touch>) {
        let mut groups = Groups::new(bodies.len());
        touches.into_iter().for_each(|touch| groups.join(touch.a, touch.b));
        let touching = (0..).zip(bodies).filter(|&(index, _)| groups.size(index) > 1);
        self.members.extend(touching.map(|(index, body)| Member {
            id: body.id,
            index,
            island: 0,
            since: self.tick,
        }));
        self.members.sort_by_key(|member| member.id);

        let mut island_of_root = vec![None; bodies.len()];
        for member in &mut self.members {
            let root = groups.root(member.index);
            member.island = *island_of_root[root as usize].get_or_insert_with(|| {
                self.islands.push(Island { size: groups.size(root), since: self.tick });
                self.islands.len() as u32 - 1
            });
        }
    }
}

/// Each who is in both: their place in `old`, and in `new`.
fn stayers(old: &[Member], new: &[Member]) -> Vec<(usize, usize)> {
    let mut old = old.iter().enumerate().peekable();
    let stayers = new.iter().enumerate().filter_map(|(at, member)| {
        while old.next_if(|(_, old)| old.id < member.id).is_some() {}
        old.next_if(|(_, old)| old.id == member.id).map(|(was_at, _)| (was_at, at))
    });
    stayers.collect()
}

/// Sorted by where they come from.
fn carry_overs(moves: impl Iterator<Item = (u32, u32)>) -> Vec<CarryOver> {
    let mut moves: Vec<u64> = moves.map(|(from, to)| u64::from(from) << 32 | u64::from(to)).collect();
    moves.sort_unstable();
    let carry_over =
        |same: &[u64]| CarryOver { from: (same[0] >> 32) as u32, to: same[0] as u32, bodies: same.len() };
    moves.chunk_by(u64::eq).map(carry_over).collect()
}

/// For each of `count` new islands, the old one that lives on in it, if any.
fn ancestors(count: usize, carry_overs: &[CarryOver]) -> Vec<Option<u32>> {
    let (mut ancestors, mut most_received) = (vec![None; count], vec![1; count]);
    for estate in carry_overs.chunk_by(|a, b| a.from == b.from) {
        let largest = estate.iter().min_by_key(|carry_over| Reverse(carry_over.bodies));
        let &CarryOver { from, to, bodies } = largest.expect("no chunk is empty");
        if bodies > most_received[to as usize] {
            (ancestors[to as usize], most_received[to as usize]) = (Some(from), bodies);
        }
    }
    ancestors
}
