//! What parts tell about themselves: the stuff of reports, metrics and logs. No part ever reads one.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{Answer, Refusal};
use quayside_world::{Digest, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::address::{ArchiveId, NodeId};
use crate::protocol::assignment::Assignment;
use crate::protocol::ids::{LotId, PlanId};
use crate::protocol::lineage::Lineage;
use crate::protocol::show::ShowHealth;

/// Whoever records an event adds the time, and which part it came from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// A log replica has become its group's leader, or a director the one that places islands; or it has
    /// stopped being so.
    Leads(bool),
    /// A log replica has been without a leader for a second, or may seal no more, and says what it waits for.
    Waits(String),
    /// A group's leader has learnt that a seal is committed.
    Sealed { tick: Tick },

    /// A sim node has stepped a lot through a tick, from sealed inputs, and reported it.
    Stepped { tick: Tick, lot: LotId, plan: PlanId, bodies: u32, owner: bool },
    /// A sim node has run one pass of its provisional lane, up to the tick `frame`.
    RolledBack {
        frame: Tick,
        lot: LotId,
        /// How many ticks that had been stepped before were stepped again.
        depth: u32,
        /// Of the lot's own inputs that were new to this pass, how many were for `frame`, for the tick
        /// before it, and so on.
        late_inputs: Vec<u32>,
        /// Bodies stepped, summed over the pass's ticks.
        stepped: u32,
        /// The gates were sent its result. Of an owner's pass and its deputy's, they usually get one.
        shown: bool,
    },
    /// A sim node has started a lot from a checkpoint.
    Restored { tick: Tick, lot: LotId },

    /// A director has announced a tick.
    Announced { tick: Tick, digest: Digest },
    /// The leading director has proposed a plan that takes bodies from these owners, or gives them some.
    Proposed { involves: Vec<NodeId> },
    /// The leading director has seen a new assignment in the log.
    Reassigned(Assignment),
    /// A director has seen the log declare overload, or the end of it.
    Overloaded(bool),
    /// The leading director, each second while newcomers wait for room. The loads are in percent, and the highest sets the places.
    NoRoom { places: u32, gates: u16, computers: u16, shards: u16, final_lanes: u16, provisional_lanes: u16 },
    /// Two results that must be equal are not. Finality stops here.
    Alarm { tick: Tick, what: String },

    /// A gate has begun to thin its frames and refuse joins, because it cannot keep up; or has stopped.
    Strained(bool),
    /// A gate has heard, for the first time, that a tick is final.
    HeardFinal { tick: Tick, digest: Digest },
    /// A gate, each second: how many players it has, and what it has told them in that second.
    Served { players: u32, verdicts: Verdicts },
    /// A director has announced a tick in which this many bodies changed lots.
    HandedOff { tick: Tick, bodies: u32 },
    /// A log replica has shown that it lacks nothing that it ever acknowledged. It says so once in each life.
    Trusted,
    /// A gate that is slow or hard pressed has asked some of its players to move to one that has room.
    SentOn { players: u32 },
    /// A log replica has been held up in the last tenth of a second.
    Hindered(Hindrance),
    /// A control replica has applied a longer lineage than it had. Other parts read it in the cluster state.
    Lineage(Box<Lineage>),
    /// An archive will not write to the object store, and says why; or history goes on again.
    StoreRefused(Option<String>),
    /// The object store fails or does not answer, and an archive's upload has waited long; or no longer.
    StoreIsAway(bool),
    /// An archive has found that the object store has lost older history; or no longer finds that.
    StoreHasHole(Option<String>),
    /// An archive says that more than one course of this world has gone on in the store, and an operator must choose; or no longer.
    StoreForked(Option<String>),
    /// A part's disk is full or failing, or takes writes again.
    DiskRefuses(bool),
    /// A director finds sim nodes on fewer than three machines, so that archives step the venue too; or on enough again.
    FewMachines(bool),
    /// A gate, each second: the last final tick of which it has every lot's scene, and so can send.
    Assembled { tick: Tick },
    /// A log replica that does not lead, a few times a second: it has applied the seal of this tick.
    Followed { tick: Tick },
    /// An archive's own copy of the history lacks so many files that other copies have long had. It says why, if it knows.
    CopyLacks { files: u64, why: Option<String> },
    /// A gate's thread, at most once a second: it has refused so many tickets, and the last for this reason.
    RefusedTickets { count: u32, why: String },
    /// Any part that keeps a record, about once a second: what it has sent to other parts `over` that time, by kind of message.
    Sent { over: Duration, kinds: BTreeMap<String, Traffic> },
    /// Any part that keeps a record: until so long `ago`, one of its threads had work to do and was not run.
    KeptWaiting { thread: String, ago: Duration, lost: Duration },
    /// A gate, as it starts: whether it uses XDP or sockets alone, and why not XDP if its file asks for that.
    UsesXdp { is_on: bool, refused: Option<String> },
    /// The control group's leader, at most once a second, when the queue's length or the operator's rate has changed.
    Queue { waiting: u32, rate: Option<u32> },
    /// A director, each second while the show has rules of its own, and once when it has them no more.
    Ruled(Option<ShowHealth>),
    /// What a log replica now says of the others in its group.
    Judges(crate::protocol::verdicts::Verdicts),
    /// An archive has long been unable to add to the broadcast, and says why; or it is able again.
    BroadcastFails(Option<String>),
    /// A director, as it announces its first tick and each that changes the number: the venue has this many bodies.
    Counted { bodies: u32 },
    /// The other archives of which this one can tell that they have no history that its own copy lacks.
    CopyCovers(Vec<ArchiveId>),
    /// The other archives whose copies of the history this one has yet to catch up with, since it started.
    CopyAwaits(Vec<ArchiveId>),
    /// A part's machine cannot run the show's own rules, so the part reports no result; or it can again.
    CannotRunRules(Option<String>),
    /// A gate's thread has sent its players their frames of a tick.
    SentFrames { tick: Tick, timing: RoundTiming },
    /// The leading director, when either has changed: by the surveys of this tick it spreads the crowd over so many lots, and an
    /// island of so many bodies fits a node. The `heaviest` lot then took its owner so much processor time a tick.
    Sized { tick: Tick, lots: u16, fits: u32, heaviest: Duration },
    /// A gate's worst thread has fallen behind its partners, or has caught up.
    Timeliness(super::message::Timeliness),
    /// A sim node has a lane that has not caught up since the node started, or has been behind for long; or no longer has.
    CatchesUp(bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
    pub bytes_between_machines: u64,
    pub bytes_between_zones: u64,
}

impl Event {
    /// For a follower that has applied the seals after `before`, through `tick`.
    pub fn followed(before: Tick, tick: Tick) -> Option<Event> {
        const EVERY_TICKS: u64 = 8;
        (before.0 / EVERY_TICKS < tick.0 / EVERY_TICKS).then_some(Event::Followed { tick })
    }
}

/// The first three count from the start of the round's tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTiming {
    /// When it had its provisional view, or stopped waiting for one.
    pub ready: Duration,
    pub began: Duration,
    pub ended: Duration,
    /// Since the last round: the longest from an input's arrival until the thread had the log's answer.
    pub slowest_answer: Duration,
}

/// The longest of each kind of wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hindrance {
    /// Its loop woke this late: the process did not run, or had too much to do.
    pub stall: Duration,
    /// Its disk took this long over one write.
    pub sync: Duration,
    /// Even the nearest other replica's answer took this long. Beyond any stall, that is the network.
    pub round_trip: Duration,
}

impl Hindrance {
    pub fn or_worse(self, other: Hindrance) -> Hindrance {
        Hindrance {
            stall: self.stall.max(other.stall),
            sync: self.sync.max(other.sync),
            round_trip: self.round_trip.max(other.round_trip),
        }
    }
}

/// Answers to inputs and to joins, by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    pub accepted: u32,
    /// Inputs that missed their window.
    pub late: u32,
    /// Inputs that were refused for any other reason.
    pub unfit: u32,
    /// Joins that were refused.
    pub turned_away: u32,
    /// Inputs that came to this gate in their window, and to the log after the seal.
    pub missed_seal: u32,
}

impl Verdicts {
    pub fn add(&mut self, more: Verdicts) {
        self.accepted += more.accepted;
        self.late += more.late;
        self.unfit += more.unfit;
        self.turned_away += more.turned_away;
        self.missed_seal += more.missed_seal;
    }

    pub fn count(&mut self, answer: Answer) {
        match answer {
            Answer::Accepted(_) => self.accepted += 1,
            Answer::Refused(Refusal::Late) => self.late += 1,
            Answer::Refused(_) | Answer::TooOldToTell => self.unfit += 1,
        }
    }
}
