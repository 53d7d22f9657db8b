//! Rehearsing a larger crowd than the computers at hand can connect.
//!
//! Only some players are *connected* to the venue's gates. The others are *fed*: the same bots, on the same links, reach
//! the log through a *feeder*. That is a gate which has no partners, and tells each player only where they are. So the log
//! and the sim nodes carry the whole crowd. See `journal/feeding-a-crowd.md`.

use std::num::NonZero;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, MachineId};
use quayside_host::config::{Post, Size};
use quayside_host::{Config, Misuse, misuse};

use crate::scenario::Scenario;

/// So many fed players share a connection to their feeder.
pub const PLAYERS_PER_CONNECTION: NonZero<u16> = NonZero::new(300).unwrap();
/// At 30 inputs a second they keep a feeder's thread, or one of bots, under half busy.
pub const PLAYERS_PER_THREAD: u32 = 3000;
/// All of a feeder's inputs pass through one thread, as a gate's do.
const PLAYERS_PER_FEEDER: u32 = 12_000;

/// How a scenario's players are divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feeding {
    pub connected: u32,
    pub fed: u32,
}

impl Feeding {
    /// None if every player is connected.
    pub fn new(scenario: &Scenario, connected: Option<u32>) -> Result<Option<Feeding>, Misuse> {
        let Some(connected) = connected.filter(|&it| it < scenario.players()) else { return Ok(None) };
        let crowds = scenario.crowds.iter().filter(|crowd| crowd.count > 0).count();
        if (connected as usize) < crowds {
            return Err(misuse!(
                "every crowd needs a player who is connected; make --connected at least {crowds}"
            ));
        }
        Ok(Some(Feeding { connected, fed: scenario.players() - connected }))
    }

    /// Gates are sized for the connected players, and all else for the whole crowd. `size_for` gives the size for so many.
    pub fn size(feeding: Option<Feeding>, players: u32, size_for: impl Fn(u32) -> Size) -> Size {
        let Size { gates, gate_threads, .. } = size_for(feeding.map_or(players, |it| it.connected));
        Size { gates, gate_threads, ..size_for(players) }
    }

    /// How many of each crowd are connected: one, and then as near to an equal share as can be.
    pub fn of_each_crowd(self, scenario: &Scenario) -> Vec<u32> {
        let counts = Vec::from_iter(scenario.crowds.iter().map(|crowd| crowd.count));
        let mut seats = Vec::from_iter(counts.iter().map(|&count| count.min(1)));
        for _ in seats.iter().sum()..self.connected {
            let share = |&nth: &usize| f64::from(seats[nth]) / f64::from(counts[nth]);
            let short = (0..counts.len()).filter(|&nth| seats[nth] < counts[nth]);
            let Some(least) = short.min_by(|a, b| share(a).total_cmp(&share(b))) else { break };
            seats[least] += 1;
        }
        seats
    }

    /// How many feeders one computer runs.
    pub fn local_feeders(self) -> u16 {
        self.fed.div_ceil(PLAYERS_PER_FEEDER).try_into().unwrap_or(u16::MAX)
    }

    /// Adds a feeder on each of these machines, which may each have a zone. `address` hands out one of that machine's.
    /// Feeders come after every gate, so they change no gate's place in the list.
    pub fn add_feeders(
        self,
        config: &mut Config,
        machines: &[(MachineId, Option<String>)],
        mut address: impl FnMut(MachineId) -> Result<String, Misuse>,
    ) -> Result<(), Misuse> {
        let (Address::Gate(last), _) = config.gates().last().expect("a cluster has gates") else {
            unreachable!("only gates have public addresses")
        };
        let threads = self.fed.div_ceil(PLAYERS_PER_THREAD * machines.len() as u32).min(64) as u8;
        for (id, (machine, zone)) in (last.0 + 1..).zip(machines.iter().cloned()) {
            let post = Post {
                machine,
                zone,
                inner: address(machine)?,
                public: Some(address(machine)?),
                monitor: Some(address(machine)?),
                threads: NonZero::new(threads),
                is_feeder: true,
                ..config.parts[&Address::Gate(last)].clone()
            };
            config.parts.insert(Address::Gate(GateId(id)), post);
        }
        Ok(())
    }

    /// For `quayside bots`, whose last so many parts play the fed.
    pub fn bot_options(self, fed_parts: u32) -> [(&'static str, String); 2] {
        [("--connected", self.connected.to_string()), ("--fed-parts", fed_parts.to_string())]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crowds(counts: &[u32]) -> Scenario {
        let crowd = |(nth, count)| format!("[[crowd]]\nname = 'c{nth}'\ncount = {count}\nspawn = 'pit'\n");
        let text = format!("duration_s = 1\n{}", String::from_iter(counts.iter().enumerate().map(crowd)));
        Scenario::parse("show.toml".as_ref(), &text).unwrap()
    }

    #[test]
    fn every_crowd_has_a_connected_player_and_then_an_equal_share() {
        let seats = |counts: &[u32], connected| {
            let scenario = crowds(counts);
            Feeding::new(&scenario, Some(connected)).map(|it| it.map(|it| it.of_each_crowd(&scenario))).ok()
        };
        assert_eq!(seats(&[20_000, 20_000], 10_000), Some(Some(vec![5000, 5000])));
        assert_eq!(seats(&[3, 600, 300], 100), Some(Some(vec![1, 66, 33])));
        assert_eq!(seats(&[3, 600, 300], 902), Some(Some(vec![3, 599, 300])));
        assert_eq!(
            [2, 903, 5000].map(|connected| seats(&[3, 600, 300], connected)),
            [None, Some(None), Some(None)]
        );
    }
}
