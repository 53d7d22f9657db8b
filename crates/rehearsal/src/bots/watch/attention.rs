//! What one player sees of the performers and their friends, and which cues they get.

use std::time::Duration;

use quayside_wire::{Cue, Frame, Sample, Scene, Tier, Time};
use quayside_world::{Body, BodyId, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

use super::Watch;
use crate::record::{Listener, Seen};

/// A second is counted this many ticks after its end, when all its frames must have come.
const COUNTED_AFTER: u64 = TICKS_PER_SECOND / 2;
/// A newcomer's frames begin with their body, a little after their welcome.
const TO_ARRIVE: Duration = Duration::from_millis(300);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Attention {
    /// Whether the scenario has performers or friends. If not, frames are not worth reading.
    looks: bool,
    attending_since: Option<Time>,
    /// The first second that has not been counted.
    second: u64,
    /// For each performer and friend, a bit for each tick from that second on in which they were shown.
    sightings: Vec<Sighting>,
    /// Each with when the player was told their body.
    friends: Vec<(BodyId, Time)>,
    /// How many samples of streams they have had, or made, for each second from that one on.
    samples: [u16; 3],
    listener: Listener,
}

#[derive(Debug, Serialize, Deserialize)]
struct Sighting {
    body: BodyId,
    is_performer: bool,
    ticks: u128,
}

impl Attention {
    pub fn new(looks: bool) -> Attention {
        Attention { looks, ..Attention::default() }
    }

    pub fn frame(&mut self, frame: &Frame) {
        let first = Tick(self.second * TICKS_PER_SECOND);
        // The farther bodies come at 5 Hz, so no performer may depend on being among them.
        let counts =
            |scene: &&Scene| matches!(scene.tier, Tier::Own { .. } | Tier::Others) && scene.tick >= first;
        for scene in frame.scenes().take_while(|_| self.looks).filter(counts) {
            let bit = u32::try_from(scene.tick.since(first))
                .ok()
                .and_then(|nth| 1u128.checked_shl(nth))
                .unwrap_or(0);
            for view in scene.views() {
                let (body, is_performer) = (view.body, view.pose & Body::PERFORMER != 0);
                if is_performer || self.friends.iter().any(|&(friend, _)| friend == body) {
                    match self.sightings.iter_mut().find(|it| it.body == body) {
                        Some(sighting) => sighting.ticks |= bit,
                        None => self.sightings.push(Sighting { body, is_performer, ticks: bit }),
                    }
                }
            }
        }
    }

    pub fn sample(&mut self, arrived: Time, sample: Sample<&[u8]>, watch: &mut Watch) {
        self.count_sample(sample.tick);
        if let Some(age) = crate::bots::dance::age(sample.bytes, arrived) {
            watch.samplers.stream_age_ms.record(super::millis(age));
        }
    }

    pub fn note_streamed(&mut self, tick: Tick, watch: &mut Watch) {
        self.count_sample(tick);
        watch.show.seconds.entry(tick.0 / TICKS_PER_SECOND).or_default().samples_made += 1;
    }

    fn count_sample(&mut self, tick: Tick) {
        let nth = (tick.0 / TICKS_PER_SECOND).wrapping_sub(self.second) as usize;
        self.samples.get_mut(nth).into_iter().for_each(|count| *count = count.saturating_add(1));
    }

    pub fn follow(&mut self, now: Time, bodies: impl Iterator<Item = BodyId>) {
        let known = |body| self.friends.iter().copied().find(|&(friend, _)| friend == body);
        self.friends = bodies.map(|body| known(body).unwrap_or((body, now))).collect();
    }

    pub fn hear(&mut self, now: Time, cue: &Cue, watch: &mut Watch) {
        let Listener { in_time, late, repeats, .. } = &mut self.listener;
        *repeats += u64::from(in_time.contains(cue.number.0) || late.contains(cue.number.0));
        if now < watch.start_of(cue.says.tick) { in_time } else { late }.insert(cue.number.0);
        watch.show.note_cue(cue);
    }

    /// Once a tick.
    pub fn tick(&mut self, now: Time, attends: bool, watch: &mut Watch) {
        match attends {
            true => _ = self.attending_since.get_or_insert(now),
            false => self.stop_attending(now),
        }
        let Some(schedule) = watch.schedule().filter(|_| self.looks) else { return };
        let due = (schedule.tick_at(now) - COUNTED_AFTER).0 / TICKS_PER_SECOND;
        // After a wait for the log, the same seconds come again.
        if due + 1 < self.second || due > self.second + 60 {
            (self.second, self.sightings, self.samples) = (due + 1, Vec::new(), [0; 3]);
        }
        while self.second < due {
            self.count_second(watch);
        }
    }

    fn count_second(&mut self, watch: &mut Watch) {
        let began = watch.start_of(Tick(self.second * TICKS_PER_SECOND));
        let seen = |sighting: &Sighting| {
            let times = (sighting.ticks & ((1 << TICKS_PER_SECOND) - 1)).count_ones();
            Seen { by: u64::from(times > 0), times: Seen::OWED.min(times.into()) }
        };
        if self.attending_since.is_some_and(|since| since + TO_ARRIVE <= began) {
            let audience = watch.show.seconds.entry(self.second).or_default();
            audience.players += 1;
            audience.samples_shown += u64::from(self.samples[0]);
            for sighting in self.sightings.iter().filter(|it| it.is_performer) {
                audience.performers.entry(sighting.body).or_default().add(seen(sighting));
            }
            for (friend, _) in self.friends.iter().filter(|&&(_, since)| since + TO_ARRIVE <= began) {
                audience.friendships += 1;
                audience
                    .friends
                    .add(self.sightings.iter().find(|it| it.body == *friend).map(seen).unwrap_or_default());
            }
        }
        self.second += 1;
        self.samples = [self.samples[1], self.samples[2], 0];
        self.sightings.iter_mut().for_each(|it| it.ticks >>= TICKS_PER_SECOND);
        self.sightings.retain(|it| it.ticks != 0);
    }

    fn stop_attending(&mut self, now: Time) {
        self.listener.attended.extend(self.attending_since.take().map(|since| since..now));
    }

    pub fn close(&mut self, now: Time, watch: &mut Watch) {
        self.stop_attending(now);
        watch.show.listeners.push(std::mem::take(&mut self.listener));
    }
}
