//! Whether a venue that has been healed really works again.

use quayside_client::Event;
use quayside_wire::{Answer, Turnaway};
use quayside_world::{InputNumber, Tick};

/// How far a player has got, since the healing, in showing that the venue works for them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Service {
    Untried,
    /// They have sent this input, the first since then, and perhaps later ones.
    Acted(InputNumber),
    /// One of those was accepted for this tick, which they have yet to be shown in both lanes.
    Accepted {
        tick: Tick,
        provisional: bool,
        finally: bool,
    },
    Served,
}

impl Service {
    pub fn after(self, event: &Event) -> Service {
        match (self, event) {
            (Service::Served, _) | (_, Event::TurnedAway { reason: Turnaway::Full, .. }) => Service::Served,
            (_, Event::Joined(_)) => Service::Untried,
            (Service::Acted(first), &Event::Answered { input, answer: Answer::Accepted(tick) })
                if input.number >= first =>
            {
                Service::Accepted { tick, provisional: false, finally: false }
            }
            (Service::Accepted { tick, provisional, finally }, Event::Frame(frame)) => {
                let shows = |lane| frame.scenes().any(|scene| scene.tick >= tick && scene.is_final() == lane);
                let (provisional, finally) = (provisional || shows(false), finally || shows(true));
                if provisional && finally {
                    Service::Served
                } else {
                    Service::Accepted { tick, provisional, finally }
                }
            }
            _ => self,
        }
    }
}
