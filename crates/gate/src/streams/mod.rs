//! Performers' streams, from any gate's player to every gate's. See `docs/streams.md`, and `journal/bytes-from-a-body.md`.
//!
//! A frontend hands a sample to its backend, whose [`StreamRelay`] sends it to every gate. Each frontend keeps the newest of each
//! body in its [`Streams`], and puts that in the packet of each player's next frame. While nobody streams, nothing here runs.

mod relay;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::message::Streamed;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{CrowdWriter, Down, MAX_DATAGRAM, MAX_LEAD_TICKS, Sample, Schedule, Seat, Time};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};

pub use self::relay::StreamRelay;
use crate::outgoing::Outgoing;
use crate::players::{Player, StreamCursor};
use crate::view::PieceRing;

/// Bytes a second for all streams together, headers included: a quarter of a full budget. The whole crowd needs the rest.
const BYTES_A_SECOND: u64 = 9_375;
type Allowance = TokenBucket<BYTES_A_SECOND, { MAX_DATAGRAM as u64 }>;
/// A player whose whole crowd has waited for so many ticks gets half of that until it has caught up, and one who lacks slices a quarter.
const CROWD_IS_BEHIND_BY: u64 = 6;
/// A sample that has not gone to a player so long after it came to its first gate never does.
const LATE_AFTER: Duration = Duration::from_millis(200);
/// One that has taken longer than this to come was held up on its way, and later ones are behind it.
const MOST_TICKS_ON_THE_WAY: u64 = TICKS_PER_SECOND;

/// So many samples can be on air at once, as a cursor has a bit for each.
const PLACES: usize = u16::BITS as usize;

/// One frontend's copy of every stream.
#[derive(Debug, Default)]
pub struct Streams {
    by_body: BTreeMap<BodyId, Stream>,
    /// Players' cursors go by these. A stream keeps its place, unless there are more streams than places.
    places: Vec<Option<OnAir>>,
    round: u8,
    allowance: Allowance,
    /// The last stream to be given some of that while others had to wait. The next is first in the next round.
    last_served: Option<BodyId>,
    last_turn: Time,
    /// The last gap between turns that no sample may outlast.
    stall: Range<Time>,
    /// This thread's own performers' samples, until the backend is given them.
    pub made: Vec<Streamed>,
}

#[derive(Debug, Default)]
struct Stream {
    /// The tick of the newest sample, and when that came to the performer's gate.
    newest: (Tick, Time),
    /// That sample, until a round takes it up.
    waiting: Option<Sample>,
}

#[derive(Debug)]
struct OnAir {
    sample: Sample,
    message_bytes: usize,
    came: Time,
    /// The first to have had it.
    round: u8,
}

impl Streams {
    /// Takes a sample from a player's own seat. One from the future is stamped again: ticks must rise, so it would shut out
    /// all that followed until its own had come.
    pub fn hear_player(
        &mut self,
        (now, arrived): (Time, Time),
        schedule: Schedule,
        sample: Sample<&[u8]>,
        performers: &[BodyId],
    ) {
        self.note_turn(now);
        let present = schedule.tick_at(now);
        if !is_timely(sample.tick, present) {
            return;
        }
        // TCP dates all that has waited together by its last byte. So one that was made during a stall may have come at once.
        let made = schedule.start_of(sample.tick);
        let came = if made < self.stall.end { arrived.min(made.max(self.stall.start)) } else { arrived };
        let streamed = Streamed(Sample { tick: sample.tick.min(present.next()), ..sample.owned() }, came);
        if self.hear(now, present, &streamed, performers) {
            self.made.push(streamed);
        }
    }

    /// The thread is running.
    pub fn note_turn(&mut self, now: Time) {
        let last = std::mem::replace(&mut self.last_turn, now);
        if now > last + LATE_AFTER {
            self.stall = last..now;
        }
    }

    /// Returns whether the sample is news. Only performers have streams, and ticks must rise, so no sender can draw more
    /// than one sample a tick.
    pub fn hear(
        &mut self,
        now: Time,
        present: Tick,
        Streamed(sample, came): &Streamed,
        performers: &[BodyId],
    ) -> bool {
        let came = now.min(*came);
        if now > came + LATE_AFTER
            || !is_timely(sample.tick, present)
            || performers.binary_search(&sample.body).is_err()
        {
            return false;
        }
        let stream = self.by_body.entry(sample.body).or_default();
        let is_news = sample.tick > stream.newest.0;
        if is_news {
            *stream = Stream { newest: (sample.tick, came), waiting: Some(sample.clone()) };
        }
        is_news
    }

    /// Puts on air what has come since the last round, as far as the allowance and the places go, and forgets what is late.
    pub fn begin_round(&mut self, now: Time) {
        self.round = self.round.wrapping_add(1);
        // A last tick is remembered for as long as a repeat of that would be timely.
        self.by_body.retain(|_, it| now <= it.newest.1 + Duration::from_secs(2));
        self.places.iter_mut().for_each(|place| _ = place.take_if(|it| now > it.came + LATE_AFTER));
        let mut streams = Vec::from_iter(&mut self.by_body);
        let first = streams.partition_point(|(body, _)| Some(**body) <= self.last_served);
        streams.rotate_left(first);
        let (mut message, mut served) = (Vec::new(), self.last_served);
        for (&body, Stream { newest: (_, came), waiting }) in streams {
            waiting.take_if(|_| now > *came + LATE_AFTER);
            // It may run into debt, or short samples would keep a long one out.
            if waiting.is_some()
                && self.allowance.left(now) > 0
                && let Some(place) = place_for(body, self.round, &mut self.places)
                && let Some(sample) = waiting.take()
            {
                message.clear();
                Down::Sample(sample.borrowed()).encode(Seat(0), &mut message);
                self.allowance.spend(now, message.len());
                *place = Some(OnAir { sample, message_bytes: message.len(), came: *came, round: self.round });
                served = Some(body);
            }
        }
        // One who had to wait stays first. Otherwise streams that keep a beat would leave the same one over each time, and
        // that would be on air only in rounds in which a narrow line has no frame.
        if self.by_body.values().any(|it| it.waiting.is_some()) {
            self.last_served = served;
        }
        while self.places.pop_if(|place| place.is_none()).is_some() {}
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_body.is_empty()
    }

    /// Adds what the player has yet to be sent to the packet that their frame has ended, which holds `in_packet` bytes. It takes only
    /// room that would be left over at their next frame, and the streams take turns at that. Returns what the packet then holds.
    pub fn offer(
        &self,
        player: &mut Player,
        (now, next_frame): (Time, Duration),
        in_packet: usize,
        pieces: &PieceRing,
        outgoing: &mut Outgoing,
    ) -> usize {
        let StreamCursor { round, mut owed, turn: first } = player.sight.streams;
        let (missed, count) = (self.round.wrapping_sub(round), self.places.len());
        let room = player.traffic.left_over(now, next_frame).min(MAX_DATAGRAM.saturating_sub(in_packet));
        // The whole crowd's message follows, even if it is empty: its receipts measure the line.
        let room = room.saturating_sub(CrowdWriter::EMPTY_BYTES).min(self.share_of(player, pieces));
        let (mut bytes, mut turn) = (0, None);
        for place in (0..count).map(|nth| (usize::from(first) + nth) % count) {
            let (bit, on_air) = (1 << place, self.places[place].as_ref());
            let is_owed = |it: &&OnAir| owed & bit != 0 || self.round.wrapping_sub(it.round) < missed;
            let is_wanted = |it: &&OnAir| it.sample.body != player.body && !player.sight.is_hidden;
            let on_air = on_air.filter(is_owed).filter(is_wanted);
            owed &= !bit;
            match on_air {
                Some(it) if bytes + it.message_bytes <= room => {
                    let packet = outgoing.room(player.outlet, it.message_bytes);
                    Down::Sample(it.sample.borrowed()).encode(player.seat, packet);
                    bytes += it.message_bytes;
                }
                Some(_) => (owed, turn) = (owed | bit, turn.or(Some(place as u8))),
                None => {}
            }
        }
        player.sight.streams = StreamCursor { round: self.round, owed, turn: turn.unwrap_or(first) };
        player.traffic.spend(now, bytes);
        in_packet + bytes
    }

    /// The most that streams may take of this round's packet. A narrow line has no frame in some rounds, and no room to share.
    fn share_of(&self, player: &Player, pieces: &PieceRing) -> usize {
        let crowd = player.viewer.as_ref().and_then(|viewer| viewer.crowd.as_ref());
        let one_round_in = match crowd.filter(|_| !player.traffic.is_narrow()) {
            Some(crowd) if !crowd.has_every_slice() => 4,
            Some(crowd) if crowd.backlog(pieces) >= CROWD_IS_BEHIND_BY => 2,
            _ => return MAX_DATAGRAM,
        };
        usize::from(self.round.is_multiple_of(one_round_in)) * (BYTES_A_SECOND / TICKS_PER_SECOND) as usize
    }
}

/// The stream's own, or a free one, or else the one that has been on air longest, unless that is from this `round`.
fn place_for(body: BodyId, round: u8, places: &mut Vec<Option<OnAir>>) -> Option<&mut Option<OnAir>> {
    places.resize_with(PLACES, || None);
    let claim = |place: &Option<OnAir>| match place {
        Some(it) if it.sample.body == body => (0, Reverse(0)),
        None => (1, Reverse(0)),
        Some(it) => (2, Reverse(round.wrapping_sub(it.round))),
    };
    places.iter_mut().min_by_key(|place| claim(place)).filter(|place| claim(place) != (2, Reverse(0)))
}

fn is_timely(stamp: Tick, present: Tick) -> bool {
    (present - MOST_TICKS_ON_THE_WAY..=present + MAX_LEAD_TICKS).contains(&stamp)
}
