//! Draws a show's faults: most at random, and some in patterns that chance would seldom find.

use std::cmp::Ordering;
use std::time::Duration;

use quayside_cluster::protocol::address::{ArchiveId, DirectorId, Group, NodeId, ShardId};
use quayside_cluster::{Address, Layout};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Fault, Harm, Trigger, Victim};
use crate::network::up_to;
use crate::script::SETTLED;
use crate::{FaultProfile, SimRng};

/// Between single faults: the longest of them, and the 2 s in which the cluster gets over its end.
const BETWEEN_SINGLE_FAULTS: Duration = Duration::from_millis(4500);
const LONGEST_SINGLE_FAULT: Duration = Duration::from_millis(2400);

/// Longer than a lane remembers.
const SIEGE: Duration = Duration::from_secs(26);

const MINORITIES: [Victim; 9] = {
    use Victim::*;
    [Any, Owner, WholeLot, Gate, Replica, Leader, Director, Archive, Machine]
};
const SKEWS_MS: [i64; 6] = [-3_600_000, -500, -80, 80, 500, 3_600_000];

/// What faults are drawn from.
struct FaultMix {
    triggers: Vec<Trigger>,
    harms: Vec<Harm>,
    victims: Vec<Victim>,
}

impl Fault {
    pub fn draw(profile: FaultProfile, layout: Layout, length: Duration, rng: &mut SimRng) -> Vec<Fault> {
        match profile {
            FaultProfile::Calm => housekeeping(rng),
            FaultProfile::SingleFaults => (0..2)
                .map(|n| {
                    let at = SETTLED + BETWEEN_SINGLE_FAULTS * n + up_to(Duration::from_millis(500), rng);
                    FaultMix::of_single_faults(rng).fault(at, LONGEST_SINGLE_FAULT, rng)
                })
                .collect(),
            FaultProfile::Storm => [
                storm(length, rng),
                siege(length, rng),
                upheaval(length, rng),
                ambush(layout, length, rng),
                noisy_neighbours(length, rng),
                schisms(layout, length, rng),
            ]
            .concat(),
        }
    }

    /// The first two archives are away for longer than a lane remembers, and near the end come these blows.
    pub(crate) fn bare_siege(blows: &[(Harm, Victim)]) -> Vec<Fault> {
        let second = Duration::from_secs(1);
        let away =
            |id| Fault::plain(SETTLED, Harm::Kill, Victim::Part(Address::Archive(ArchiveId(id))), SIEGE);
        let blow = |&(harm, victim)| Fault::plain(SETTLED + SIEGE - 2 * second, harm, victim, second);
        (0..2).map(away).chain(blows.iter().map(blow)).collect()
    }

    /// No tick can be final for longer than the log goes on sealing. Meanwhile some nodes and directors go for good.
    pub(crate) fn long_wait(nodes: u16, rng: &mut SimRng) -> Vec<Fault> {
        let absent = *[Victim::AllDirectors, Victim::AllSims].choose(rng).expect("some victims");
        let nodes = (0..nodes).map(|node| Address::Sim(NodeId(node)));
        let directors = (0..3).map(|director| Address::Director(DirectorId(director)));
        let mut faults = vec![Fault::plain(SETTLED, Harm::Kill, absent, SIEGE)];
        for mut team in [Vec::from_iter(nodes), Vec::from_iter(directors)] {
            team.shuffle(rng);
            team.truncate(rng.random_range(0..team.len()));
            let destroy =
                |part| Fault::plain(SETTLED + up_to(SIEGE, rng), Harm::Destroy, Victim::Part(part), SIEGE);
            faults.extend(team.into_iter().map(destroy));
        }
        // Another fault's end may start them again, and must not end the wait.
        faults.push(Fault::plain(SETTLED, Harm::Cut { hears: false, is_heard: false }, absent, SIEGE));
        faults
    }

    pub(crate) fn hangs(length: Duration, rng: &mut SimRng) -> Vec<Fault> {
        let victims = vec![Victim::Owner, Victim::Understudies, Victim::WholeLot];
        let mix =
            FaultMix { triggers: vec![Trigger::None, Trigger::Recovery], harms: vec![Harm::Hang], victims };
        (0..rng.random_range(0..3)).map(|_| mix.fault(up_to(length, rng), length / 3, rng)).collect()
    }

    pub fn plain(at: Duration, harm: Harm, victim: Victim, lasts: Duration) -> Fault {
        Fault { at, trigger: Trigger::None, harm, victim, lasts }
    }
}

/// What operators do during a show: they add a node and a gate, drain others, and move a barrier.
fn housekeeping(rng: &mut SimRng) -> Vec<Fault> {
    let seconds = Duration::from_secs;
    let mut during = |from| seconds(from) + up_to(seconds(2), rng);
    let chores = [
        Fault::plain(Duration::ZERO, Harm::Kill, Victim::Newcomers, during(3)),
        Fault::plain(during(4), Harm::MoveBarrier, Victim::Any, seconds(1)),
        Fault::plain(during(6), Harm::Drain, Victim::Owner, seconds(10)),
        Fault::plain(during(6), Harm::Drain, Victim::Gate, seconds(10)),
    ];
    chores.into_iter().filter(|_| rng.random()).collect()
}

fn storm(length: Duration, rng: &mut SimRng) -> Vec<Fault> {
    let mix = FaultMix::of_storms(rng);
    (0..rng.random_range(2..length.as_secs() + 2))
        .map(|_| {
            let longest = *[length / 200, length / 20, length / 3].choose(rng).expect("some lengths");
            mix.fault(up_to(length, rng), longest, rng)
        })
        .collect()
}

/// In most long shows no checkpoint can be kept for a long time, and near its end some lose what they knew.
fn siege(length: Duration, rng: &mut SimRng) -> Vec<Fault> {
    use Victim::*;
    if length < SIEGE || rng.random_ratio(1, 4) {
        return Vec::new();
    }
    let (at, second) = (up_to(length - SIEGE, rng), Duration::from_secs(1));
    let harm = *[Harm::Kill, Harm::Full, Harm::Pause].choose(rng).expect("some harms");
    let besieged =
        *[MostArchives, MostArchives, MostArchives, AllSims, AllDirectors].choose(rng).expect("some");
    let victim = *[Owner, WholeLot, WholeLot, AllSims, AllDirectors, All].choose(rng).expect("some victims");
    let blow = Fault::plain(at + SIEGE - 4 * second, Harm::Kill, victim, up_to(second, rng));
    vec![Fault::plain(at, harm, besieged, SIEGE), blow]
}

/// Now and then the timekeepers restart while wall clocks are wrong, and so set the venue's clock anew.
fn upheaval(length: Duration, rng: &mut SimRng) -> Vec<Fault> {
    if !rng.random_ratio(1, 12) {
        return Vec::new();
    }
    let skew = Harm::Skew { ms: *SKEWS_MS.choose(rng).expect("some skews") };
    let mut faults = vec![Fault::plain(up_to(length / 3, rng), skew, Victim::Majority, length / 2)];
    for _ in 0..2 {
        let victim = *[Victim::Timekeepers, Victim::All].choose(rng).expect("some victims");
        faults.push(Fault::plain(up_to(length, rng), Harm::Kill, victim, up_to(length / 20, rng)));
    }
    faults
}

/// Now and then a minority of a group falls behind. Then one of the others forgets what they missed, and the
/// rest go away: a majority is left, in which nobody holds what was acknowledged.
fn ambush(layout: Layout, length: Duration, rng: &mut SimRng) -> Vec<Fault> {
    if !rng.random_ratio(1, 8) {
        return Vec::new();
    }
    let group = *[Group::Control, Group::Shard(ShardId(0))].choose(rng).expect("some groups");
    let mut replicas: Vec<_> = layout.replicas_of(group).map(Victim::Part).collect();
    replicas.shuffle(rng);
    let (at, span) = (up_to(length * 2 / 3, rng), up_to(Duration::from_secs(2), rng));
    let forgets = *[Harm::Wipe, Harm::Rewind].choose(rng).expect("some harms");
    let cut = Harm::Cut { hears: false, is_heard: false };
    let fault = |(place, replica): (u8, Victim)| match place.cmp(&(layout.replicas / 2)) {
        Ordering::Less => Fault::plain(at, cut, replica, span),
        Ordering::Equal => Fault::plain(at + span, forgets, replica, span / 10),
        Ordering::Greater => Fault::plain(at + span, cut, replica, span),
    };
    (0..).zip(replicas).map(fault).collect()
}

/// Now and then replicas are slow but alive, which has followers turn from a leader that is still speaking.
fn noisy_neighbours(length: Duration, rng: &mut SimRng) -> Vec<Fault> {
    use Victim::*;
    let count = if rng.random_ratio(1, 3) { rng.random_range(1..8) } else { 0 };
    let fault = |_| {
        let ms = rng.random_range(10..90);
        let harm = if rng.random() { Harm::Stutter { ms } } else { Harm::Congest { ms } };
        let victim = *[Leader, Leader, Replica, Machine, AllReplicas].choose(rng).expect("some victims");
        Fault::plain(up_to(length, rng), harm, victim, up_to(length / 5, rng))
    };
    (0..count).map(fault).collect()
}

/// Now and then a leader of five goes on writing to one follower, while the other three elect a new one. They
/// still hear that follower acknowledge entries, which they will overwrite.
fn schisms(layout: Layout, length: Duration, rng: &mut SimRng) -> Vec<Fault> {
    let count = if layout.replicas >= 5 && rng.random() { 3 } else { 0 };
    let fault = |_| Fault::plain(up_to(length, rng), Harm::Schism, Victim::Leader, up_to(length / 10, rng));
    (0..count).map(fault).collect()
}

impl FaultMix {
    fn of_single_faults(rng: &mut SimRng) -> FaultMix {
        use Harm::*;
        let cut = |hears, is_heard| Cut { hears, is_heard };
        let skew = Skew { ms: *SKEWS_MS.choose(rng).expect("some skews") };
        let cuts = [cut(false, false), cut(true, false), cut(false, true)];
        let others =
            [Kill, Kill, Kill, Pause, Pause, Slow, Wipe, Rewind, Corrupt, skew, Full, Drain, NoStore];
        let triggers = vec![Trigger::None, Trigger::None, Trigger::Seal];
        FaultMix { triggers, harms: [&cuts[..], &others].concat(), victims: MINORITIES.into() }
    }

    /// Most storms have only a few kinds of fault, so that the same ones meet again and again. This is swarm
    /// testing (Groce and others, 2012).
    fn of_storms(rng: &mut SimRng) -> FaultMix {
        use Victim::*;
        let FaultMix { mut harms, mut victims, .. } = FaultMix::of_single_faults(rng);
        harms.extend([Harm::PartialCut, Harm::PartialCut, Harm::SlowJobs, Harm::SlowJobs, Harm::MoveBarrier]);
        victims.extend([
            Any,
            Any,
            Leader,
            Majority,
            Timekeepers,
            AllDirectors,
            MostArchives,
            Many,
            AllSims,
            All,
        ]);
        let triggers = vec![
            Trigger::None,
            Trigger::None,
            Trigger::Handoff,
            Trigger::Seal,
            Trigger::Election,
            Trigger::Recovery,
        ];
        let kinds = *[2, 4, usize::MAX].choose(rng).expect("some counts");
        let harms = harms.sample(rng, kinds).copied().collect();
        FaultMix { triggers, harms, victims: victims.sample(rng, kinds).copied().collect() }
    }

    fn fault(&self, at: Duration, longest: Duration, rng: &mut SimRng) -> Fault {
        Fault {
            at,
            trigger: *self.triggers.choose(rng).expect("some triggers"),
            harm: *self.harms.choose(rng).expect("some harms"),
            victim: *self.victims.choose(rng).expect("some victims"),
            lasts: up_to(longest, rng),
        }
    }
}
