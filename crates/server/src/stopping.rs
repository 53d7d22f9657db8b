//! A replica's or an archive's part in a clean stop, in whichever order the parts are stopped.
//!
//! One that has been asked to end looks at whether history can be stored without it. If not, it stays until the store has all
//! that was confirmed. Gates that have not been stopped would go on adding to that. So a replica whose going costs some group its
//! majority first *closes* the log, which would otherwise stop with its last seconds unstored. See `journal/a-clean-stop.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;
use std::{io, thread};

use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::message::{Closing, Detour, Going};
use quayside_cluster::timeouts::CLOSED_FOR;
use quayside_cluster::{Address, Layout, Message, Outbox};
use quayside_host::Config;

use crate::ask::Monitors;
use crate::last_ticks::{LOOK_EVERY, LastTicks, Lookout, groups};
use crate::mesh::frame::decode;
use crate::monitor::Monitor;

#[derive(Default)]
pub(crate) struct Stopping {
    /// None until the part has been asked to end.
    verdicts: Option<Arc<Verdicts>>,
    /// A supervisor does the waiting.
    is_supervised: bool,
    told: Option<Instant>,
    heard: Option<Instant>,
}

/// Of the thread that looks.
#[derive(Default)]
struct Verdicts {
    closes_the_log: AtomicBool,
    may_leave: AtomicBool,
}

impl Stopping {
    /// It may be called again and again.
    pub fn begin(&mut self, is_supervised: bool, config: &Config, monitor: &Monitor) {
        self.is_supervised |= is_supervised;
        if self.verdicts.is_some() || !monitor.me.has_disk() {
            return;
        }
        // Before its first look, so that of two which are stopped together at least one sees the other.
        monitor.note_leaving();
        let (verdicts, mut config) = (self.verdicts.insert(Arc::default()), config.clone());
        // A change with no switch may have given others new ports, and have restarted only those.
        let mut present = Config::load(&config.path).ok().filter(|it| it.layout == config.layout);
        present.iter_mut().chain([&mut config]).for_each(|it| it.follow(&monitor.whereabouts().moves));
        let watcher = Monitors::new(&config).map_err(io::Error::other).and_then(|monitors| {
            let (verdicts, monitor) = (verdicts.clone(), monitor.clone());
            let lookout = Lookout::for_a_part(monitors, present, monitor.me, is_supervised);
            let watch = move || watch(lookout, &verdicts, &monitor, is_supervised);
            thread::Builder::new().name("stop".into()).spawn(watch)
        });
        if let Err(error) = watcher {
            tracing::warn!("cannot tell whether the store has the last ticks: {error}");
            verdicts.may_leave.store(true, SeqCst);
        }
    }

    pub fn may_leave(&self) -> bool {
        self.is_supervised || self.verdicts.as_ref().is_none_or(|it| it.may_leave.load(SeqCst))
    }

    pub fn tell(&mut self, layout: Layout, monitor: &Monitor, out: &mut Outbox<()>) {
        let Some(verdicts) = &self.verdicts else { return };
        let closes = verdicts.closes_the_log.load(SeqCst);
        let is_due = self.told.is_none_or(|then| then.elapsed() > CLOSED_FOR / 10);
        if let Address::Log(own, _) = monitor.me
            && (is_due || closes && !monitor.whereabouts().closes_the_log)
        {
            self.told = Some(Instant::now());
            layout
                .replicas_of(own)
                .filter(|&it| it != monitor.me)
                .for_each(|replica| out.send(replica, Going {}));
            if closes {
                let all = groups(layout).flat_map(|group| layout.replicas_of(group));
                all.for_each(|replica| out.send(replica, Closing {}));
                self.heard = self.told;
            }
        }
        monitor.whereabouts().closes_the_log = closes;
    }

    /// Whether the part is to be given it. To its sender, a request that is held back has been lost on the way.
    pub fn lets_through(&mut self, message: &Message) -> bool {
        if matches!(message, Message::Closing(_)) {
            self.heard = Some(Instant::now());
        }
        self.heard.take_if(|then| then.elapsed() > CLOSED_FOR);
        self.heard.is_none()
            || !match message {
                Message::Relayed(it) => decode(&it.message).is_ok_and(|it| is_a_request(&it)),
                message => is_a_request(message),
            }
    }
}

fn is_a_request(message: &Message) -> bool {
    matches!(
        message,
        Message::Submit(_)
            | Message::Detour(Detour::Inputs(..))
            | Message::SessionRequest(_)
            | Message::CallAttempt(_)
            | Message::Proposal(Proposal::Cue(_))
    )
}

/// Until the part has ended.
fn watch(mut lookout: Lookout, verdicts: &Arc<Verdicts>, monitor: &Monitor, is_supervised: bool) {
    let (began, mut last_ticks, mut has_waited) = (Instant::now(), LastTicks::default(), is_supervised);
    while Arc::strong_count(verdicts) > 1 {
        let look = lookout.look();
        let closes = look.ends_the_log && matches!(monitor.me, Address::Log(..));
        if !verdicts.closes_the_log.swap(closes, SeqCst) && closes {
            tracing::info!("the log is about to lose a majority, so it takes no more inputs, joins or calls");
        }
        let is_needed = look.ends_the_log || look.ends_the_archives;
        if is_needed
            && !has_waited
            && let Some(has_all) = last_ticks.follow(began.elapsed(), look)
        {
            has_waited = true;
            match has_all {
                // So that the others see it too.
                true => thread::sleep(3 * LOOK_EVERY),
                false => tracing::warn!(
                    "the store may lack the last ticks; the log keeps those, and they are stored once the cluster runs again"
                ),
            }
        }
        verdicts.may_leave.store(has_waited || !is_needed, SeqCst);
        _ = monitor.calls.waker.wake();
        thread::sleep(LOOK_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::calls::{Action, Call};
    use quayside_cluster::protocol::cue_sheet::PerformersCue;
    use quayside_cluster::protocol::ids::SessionKey;
    use quayside_cluster::protocol::message::{SessionRequest, Submit};
    use quayside_wire::{PlayerId, SessionId};

    use super::*;

    #[test]
    fn a_closed_log_takes_nothing_that_would_be_confirmed() {
        let session = SessionKey { player: PlayerId(1), id: SessionId(1) };
        let confirmable: [Message; 4] = [
            Submit { inputs: Default::default() }.into(),
            SessionRequest::default().into(),
            Call::by_operator(1, Action::Doors { closed: true }).into(),
            Proposal::Cue(PerformersCue::new(session, 1, Default::default())).into(),
        ];
        let mut stopping = Stopping::default();
        assert!(confirmable.iter().all(|it| stopping.lets_through(it)));
        for message in confirmable {
            assert!(
                stopping.lets_through(&Closing {}.into()) && !stopping.lets_through(&message),
                "{message:?}"
            );
        }
        assert!(stopping.lets_through(&Proposal::Archived(Default::default(), Default::default()).into()));
    }
}
