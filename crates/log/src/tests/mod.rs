//! The log on its own, against a witness that plays every other part.

mod adversary;
mod airing;
mod answers;
mod ceilings;
mod conspiracies;
mod copies;
mod crowd;
mod detours;
mod faults;
mod forgetting;
mod full_disks;
mod generations;
mod giving_up;
mod history;
mod laggards;
mod lane;
mod liveness;
mod lost_logs;
mod marks;
mod model;
mod old_disks;
mod old_entries;
mod old_ticks;
mod renewals;
mod rig;
mod sessions;
mod stolen_keys;
mod storms;
mod turns;
mod witness;

use std::time::Duration;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_consensus::Consensus;
use quayside_wire::PlayerId;
use quayside_world::{Tick, Venue};
use rig::Rig;
use witness::Player;

use super::{MOST_UNKEPT_TICKS, MemoryDisk, Replica, Settings};
pub use witness::issuer;

const SHARD: Group = Group::Shard(ShardId(0));

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Runs a story for the first `count` seeds. `LOG_SEEDS=500..9000` runs others.
pub fn for_each_seed(count: u64, story: impl Fn(u64)) {
    struct Blame(u64);
    impl Drop for Blame {
        fn drop(&mut self) {
            if std::thread::panicking() {
                eprintln!("to see this again: LOG_SEEDS={}..{}", self.0, self.0 + 1);
            }
        }
    }
    let chosen = std::env::var("LOG_SEEDS").ok().map(|seeds| {
        let (first, end) = seeds.split_once("..").expect("LOG_SEEDS is written like 500..9000");
        first.parse().unwrap()..end.parse().unwrap()
    });
    chosen.unwrap_or(0..count).map(Blame).for_each(|blame| story(blame.0));
}

pub fn settings(group: Group, capacity: u32) -> Settings {
    Settings {
        layout: Layout { shards: 1, replicas: 3, directors: 3, archives: 1 },
        group,
        replica: ReplicaId(0),
        preferred_leader: ReplicaId(0),
        venue: Venue::plaza(),
        capacity,
        queue: Default::default(),
        tickets: issuer().checker(),
        most_unkept_ticks: MOST_UNKEPT_TICKS,
        inputs_in_a_wake: super::INPUTS_DECIDED_IN_A_WAKE,
        longest_stride: 1,
        disks_never_roll_back: false,
        secret: [7; 16],
        copy_of: None,
    }
}

/// For tests of a machine alone, which asks it only who leads.
pub fn idle_consensus() -> Consensus {
    Replica::recover(settings(SHARD, 0), 0, &mut MemoryDisk::default()).unwrap().log
}

impl Rig {
    /// One shard, in groups of three.
    fn small(seed: u64) -> Rig {
        Rig::new(seed, 1, 3, u32::MAX)
    }

    /// Opens the world, and has these many come to the door.
    fn with_players(mut self, players: u64) -> Rig {
        self.witness.players.extend((0..players).map(|player| (PlayerId(player), Player::Joining)));
        self.run_for(seconds(1));
        self
    }

    fn last_seal(&self, group: Group) -> Tick {
        self.seals.range(..=(group, Tick(u64::MAX))).next_back().map_or(Tick(0), |(&(_, tick), _)| tick)
    }

    fn seals_within(&mut self, span: Duration) -> bool {
        let before = self.last_seal(SHARD);
        self.run_for(span);
        self.last_seal(SHARD) > before + 15
    }

    /// Ends every fault, lets the show wind down, and checks the whole of it.
    fn assert_all_ends_well(&mut self) {
        self.network = rig::Network::FAIR;
        self.censor(|_, _, _| rig::Fate::Sent);
        self.addresses().into_iter().for_each(|address| self.heal(address));
        self.run_for(seconds(2));
        let healed = self.now;
        (self.witness.chatter, self.witness.churn) = (0.0, 0.0);
        self.run_for(seconds(5));

        assert!(self.addresses().into_iter().all(|address| self.is_trusted(address)));
        assert!(self.worst_seal(healed) < ms(400), "seals are {:?} late", self.worst_seal(healed));
        self.witness.assert_history_is_what_was_answered();
    }
}
