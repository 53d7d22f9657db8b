//! Sending a performer's own stream, and taking each sample of the others' at most once and in order.

use std::time::Duration;

use quayside_wire::{CannotStream, Frame, MAX_STREAMS, Sample, Seat, Ticket, Up};
use quayside_world::{Body, BodyId, PlayerRole, Tick};
use serde::{Deserialize, Serialize};

use super::{Event, NEVER, Session, Wish};

/// A sample that has had no gate to go to for this long is dropped.
const LATE_AFTER: Duration = Duration::from_millis(200);
/// After so long a stream may begin again from any tick, as the schedule may have been put back.
const SILENT_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Streams {
    /// The newest that has not been sent, and when it may be.
    own: Option<(Sample, Duration)>,
    last_sent: Tick,
    /// For each stream: its newest tick, and when that came.
    heard: Vec<(BodyId, Tick, Duration)>,
}

impl Session {
    /// Sends everyone else 1 to 256 bytes, as a performer: a pose, say. They come as [`Event::Sample`], unless they are lost or late.
    /// One goes in each tick at most, and a newer takes the place of one that has yet to.
    pub fn stream(&mut self, now: Duration, bytes: &[u8]) -> Result<(), CannotStream> {
        CannotStream::check_size(bytes)?;
        // One who waits for a new ticket keeps their body, and has no gate meanwhile, as when they change gate.
        let is_renewing = matches!(self.wish, Wish::StayOut) && self.expects_renewals();
        let is_allowed = (self.is_playing() || is_renewing) && self.is_performer();
        let known = (self.body().filter(|_| is_allowed), self.schedule(), self.venue_time(now));
        let (Some(body), Some(schedule), Some(time)) = known else { return Err(CannotStream::NotAllowed) };
        let (streams, present) = (self.streams.get_or_insert_default(), schedule.tick_at(time));
        let tick = if present == streams.last_sent { present.next() } else { present };
        let due = now + schedule.start_of(tick).since(time);
        streams.own = Some((Sample { body, tick, bytes: bytes.into() }, due));
        Ok(())
    }

    /// Whether the body is a performer's, and the present ticket too.
    pub fn is_performer(&self) -> bool {
        self.is_performer && self.has_a_performers_ticket()
    }

    pub(super) fn has_a_performers_ticket(&self) -> bool {
        Ticket::role_of(&self.ticket) == Some(PlayerRole::Performer)
    }

    /// The body may have been made for an earlier ticket than the one that the session had when it was welcomed.
    pub(super) fn check_role(&mut self, frame: &Frame) {
        let mut own = frame.scenes().take(1).flat_map(|scene| scene.views());
        if let Some(view) = own.find(|view| Some(view.body) == self.body()) {
            self.is_performer = view.pose & Body::PERFORMER != 0;
        }
    }
}

impl Streams {
    pub fn due(&self) -> Duration {
        self.own.as_ref().map_or(NEVER, |&(_, due)| due)
    }

    pub fn write(&mut self, now: Duration, seat: Seat, out: &mut Vec<u8>) {
        let own = self.own.take_if(|(_, due)| *due <= now);
        if let Some((sample, _)) = own.filter(|&(_, due)| now <= due + LATE_AFTER) {
            self.last_sent = sample.tick;
            Up::Sample(sample.borrowed()).encode(seat, out);
        }
    }

    pub fn hear<'a>(&mut self, now: Duration, sample: Sample<&'a [u8]>, tell: &mut impl FnMut(Event<'a>)) {
        let Sample { body, tick, .. } = sample;
        self.heard.retain(|&(_, _, came)| now < came + SILENT_AFTER);
        if self.heard.iter().any(|it| it.0 == body && it.1 >= tick) {
            return;
        }
        self.heard.retain(|it| it.0 != body);
        self.heard.drain(..self.heard.len().saturating_sub(MAX_STREAMS));
        self.heard.push((body, tick, now));
        tell(Event::Sample(sample));
    }
}
