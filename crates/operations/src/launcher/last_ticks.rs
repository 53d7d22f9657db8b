//! What a stop waits for, between the parts that confirm things and the parts that store them: that the store has all that
//! was confirmed. History is stored in whole segments, so the log must run on to the end of one. See `journal/a-clean-stop.md`.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_host::process::at_once;
use quayside_server::ask::Monitors;
use quayside_server::shell::DRAIN_WITHIN;
use quayside_server::whereabouts::Whereabouts;
use quayside_world::{TICKS_PER_SECOND, Tick};

/// A distant player stamps their inputs ahead, by less than this.
const LEAD_TICKS: u64 = TICKS_PER_SECOND;
/// Time enough for a standby archive to take over.
const STORED_WITHIN: Duration = Duration::from_secs(10);

/// Whether it takes players' inputs or operators' calls.
pub(super) fn confirms(part: Address) -> bool {
    matches!(part, Address::Gate(_) | Address::Director(_))
}

/// The cluster at one moment.
#[derive(Clone, Copy)]
pub(super) struct Look {
    /// A gate or a director, on any machine, has been asked to end and has not yet.
    pub is_confirming: bool,
    /// Most control replicas, or all archives, are known not to run.
    pub stores_nothing: bool,
    /// The present tick and the last that is stored. None if no archive says.
    pub ticks: Option<(Tick, Tick)>,
}

pub(super) struct Lookout {
    monitors: Monitors,
    /// On a busy machine a look may go unanswered, so one stays here until it refuses the connection.
    going: BTreeSet<Address>,
}

impl Lookout {
    pub fn new(monitors: Monitors) -> Lookout {
        Lookout { monitors, going: BTreeSet::new() }
    }

    pub fn look(&mut self) -> Look {
        let (layout, parts) = (self.monitors.config.layout, self.monitors.config.parts.keys().copied());
        let replicas = layout.replicas_of(Group::Control);
        let asked = parts.filter(|&it| confirms(it)).chain(replicas.clone()).chain(layout.archives());
        let ask = |part| {
            anyhow::Ok(serde_json::from_slice::<Whereabouts>(&self.monitors.ask(part, "", "GET /moves")?)?)
        };
        let (mut gone, mut present, mut stored) = (BTreeSet::new(), None, None);
        for (part, answer) in at_once(asked, |part| (part, ask(part))) {
            match answer {
                Ok(told) if confirms(part) => self.going.extend(told.is_going.then_some(part)),
                Ok(told) => {
                    (present, stored) = (present.max(told.present_tick), stored.max(told.archived_tick))
                }
                Err(error) => {
                    let kind = error.downcast_ref().map(io::Error::kind);
                    gone.extend((kind == Some(io::ErrorKind::ConnectionRefused)).then_some(part))
                }
            }
        }
        self.going.retain(|part| !gone.contains(part));
        let lacks_a_majority = 2 * replicas.filter(|it| gone.contains(it)).count() > layout.replicas.into();
        Look {
            is_confirming: !self.going.is_empty(),
            stores_nothing: lacks_a_majority || layout.archives().all(|it| gone.contains(&it)),
            ticks: present.zip(stored),
        }
    }
}

#[derive(Default)]
pub(super) struct LastTicks {
    /// The last tick for which anything may have been confirmed.
    wanted: Option<Tick>,
    confirmed_until: Duration,
}

impl LastTicks {
    /// `now` counts from the signal to this machine's gates and directors. Tells whether the store has all, or None while it is
    /// worth waiting.
    pub fn follow(&mut self, now: Duration, look: Look) -> Option<bool> {
        // Longer than it takes them to drain, as other machines may have been stopped a little later.
        if look.is_confirming && now < 2 * DRAIN_WITHIN {
            (self.wanted, self.confirmed_until) = (None, now);
        } else if let Some((present, stored)) = look.ticks
            && stored >= *self.wanted.get_or_insert(present + LEAD_TICKS)
        {
            return Some(true);
        }
        (look.stores_nothing || now > self.confirmed_until + STORED_WITHIN).then_some(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks in every tick. Gives the tick at which the wait ends, and whether the store then has all.
    fn stop(stores_nothing: bool, look: impl Fn(u64) -> (bool, u64)) -> (u64, bool) {
        let mut last_ticks = LastTicks::default();
        let follow = |tick: u64| {
            let (is_confirming, stored) = look(tick);
            let look = Look { is_confirming, stores_nothing, ticks: Some((Tick(tick), Tick(stored))) };
            Some((tick, last_ticks.follow(Duration::from_secs(tick) / 30, look)?))
        };
        (0..3000).find_map(follow).expect("the stop never ends")
    }

    #[test]
    fn a_stop_waits_until_the_store_has_every_tick_for_which_any_gate_may_have_taken_an_input() {
        for gates_end in 0..200 {
            let ended = stop(false, |tick| (tick < gates_end, tick.saturating_sub(15) / 60 * 60));
            assert_eq!(ended, ((gates_end + LEAD_TICKS).next_multiple_of(60) + 15, true));
        }
    }

    #[test]
    fn a_stop_ends_though_the_store_is_away_or_the_majority_is_lost_or_a_gate_never_goes() {
        assert_eq!(stop(false, |_| (false, 0)), (301, false));
        assert_eq!(stop(true, |_| (true, 0)), (0, false));
        assert_eq!(stop(false, |tick| (true, tick)), (330, true));
    }
}
