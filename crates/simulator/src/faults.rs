//! What goes wrong, to whom, and when.

use std::time::Duration;

use quayside_cluster::{Address, Event};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::network::up_to;
use crate::script::SETTLED;
use crate::{Dice, Weather};

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub at: Duration,
    pub cue: Cue,
    pub harm: Harm,
    pub victim: Victim,
    pub lasts: Duration,
}

/// What a fault waits for, once its time has come. The part that the cue names is its first victim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    None,
    Handoff,
    Seal,
    Election,
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// All that was not synced is lost, as in a power cut.
    Kill,
    Pause,
    Slow,
    Cut {
        hears: bool,
        is_heard: bool,
    },
    /// Killed, and its disk emptied, or put back as it was a while ago.
    Wipe,
    Rewind,
    Skew {
        ms: i64,
    },
    Full,
    Drain,
    /// The object store is away. It has no victim.
    NoStore,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// Whoever the cue named, or anyone.
    Any,
    Owner,
    /// Every node that is cast for one lot.
    WholeRole,
    Gate,
    Replica,
    Leader,
    /// A majority of one group.
    Majority,
    Director,
    Archive,
    Machine,
    /// Each process, with a chance of one in three.
    Many,
    AllSims,
    All,
}

/// Between squalls: the longest of them, and the 2 s in which the cluster gets over its end.
const BETWEEN_SQUALLS: Duration = Duration::from_millis(4500);
const LONGEST_SQUALL: Duration = Duration::from_millis(2400);

impl Fault {
    pub fn draw(weather: Weather, length: Duration, dice: &mut Dice) -> Vec<Fault> {
        use Victim::*;
        const MINORITIES: [Victim; 9] =
            [Any, Owner, WholeRole, Gate, Replica, Leader, Director, Archive, Machine];
        match weather {
            Weather::Calm => Vec::new(),
            Weather::Squalls => (0..2)
                .map(|n| {
                    let at = SETTLED + BETWEEN_SQUALLS * n + up_to(Duration::from_millis(500), dice);
                    Fault::of(at, &[Cue::None, Cue::None, Cue::Seal], &MINORITIES, LONGEST_SQUALL, dice)
                })
                .collect(),
            Weather::Storm => (0..dice.random_range(2..length.as_secs() + 2))
                .map(|_| {
                    let cues = [Cue::None, Cue::None, Cue::Handoff, Cue::Seal, Cue::Election, Cue::Recovery];
                    let victims =
                        [&MINORITIES[..], &[Any, Any, Leader, Majority, Many, AllSims, All]].concat();
                    let longest =
                        *[length / 200, length / 20, length / 3].choose(dice).expect("some lengths");
                    Fault::of(up_to(length, dice), &cues, &victims, longest, dice)
                })
                .collect(),
        }
    }

    fn of(at: Duration, cues: &[Cue], victims: &[Victim], longest: Duration, dice: &mut Dice) -> Fault {
        use Harm::*;
        let cut = |hears, is_heard| Cut { hears, is_heard };
        let skew =
            Skew { ms: *[-3_600_000, -500, -80, 80, 500, 3_600_000].choose(dice).expect("some skews") };
        let cuts = [cut(false, false), cut(true, false), cut(false, true)];
        let harms =
            [&cuts[..], &[Kill, Kill, Kill, Pause, Pause, Slow, Wipe, Rewind, skew, Full, Drain, NoStore]];
        Fault {
            at,
            cue: *cues.choose(dice).expect("some cues"),
            harm: *harms.concat().choose(dice).expect("some harms"),
            victim: *victims.choose(dice).expect("some victims"),
            lasts: up_to(longest, dice),
        }
    }
}

impl Cue {
    /// Whom this cue names, if the event is what it waits for.
    pub fn names(self, from: Address, event: &Event, dice: &mut Dice) -> Option<Address> {
        match (self, event) {
            (Cue::Handoff, Event::Proposed { involves }) => involves.choose(dice).copied().map(Address::Sim),
            (Cue::Seal, Event::Sealed { .. })
            | (Cue::Election, Event::Leads(true))
            | (Cue::Recovery, Event::Restored { .. }) => Some(from),
            _ => None,
        }
    }
}
