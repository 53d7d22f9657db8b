//! Steps the venue through its log, and makes a clip of each second.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use quayside_cluster::protocol::finality::CHECKPOINT_EVERY;
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::broadcast::{Aliases, Billing, Clip, Showing, VenuePlan};
use quayside_wire::{
    CrowdEncoder, CrowdLimits, Cue, District, FOLLOWED_EVERY, FarView, Fine, Held, Level, MAX_PERFORMERS,
    Record, SAMPLE_EVERY, SLICES, Schedule, Time,
};
use quayside_world::{Body, Digest, Input, PlayerRole, Tick};

use super::Bill;
use crate::Replayer;

/// A *reel* is the clips between two of history's checkpoints. Its first has keys, so a viewer can start there.
pub const REEL_TICKS: u64 = HISTORY_CHECKPOINT_EVERY;

const _: () = assert!(Clip::TICKS == CHECKPOINT_EVERY, "each logged checkpoint confirms a clip");

/// A viewer has no budget, so cells never grow, and a slice is as large as a decoder takes.
const LIMITS: CrowdLimits = CrowdLimits { delta_bytes: usize::MAX, members: 8192, thrifty_above: usize::MAX };

/// What becomes of the times in which the operator had switched the broadcast off.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Breaks {
    LeftOut,
    Filmed,
}

/// What has become of one second.
#[derive(Clone, Debug, PartialEq)]
pub struct Take {
    pub last: Tick,
    /// The one that holds in that tick.
    pub schedule: Schedule,
    /// The broadcast was switched off in it, or earlier in its reel.
    pub is_in_a_break: bool,
    /// The clip's file, and the venue that it names. An empty venue has none.
    pub files: Option<(Vec<u8>, Arc<VenuePlan>)>,
}

/// The camera does not have the state that the cluster has, and must be dropped.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum WrongState {
    #[error("tick {0} does not replay here as it was announced")]
    Differs(Tick),
    #[error(transparent)]
    Host(#[from] quayside_rules::HostFault),
}

/// Two cameras give the same bytes for a reel, if each was started a reel earlier or at its generation's opening.
pub struct Camera {
    replayer: Replayer,
    bill: Bill,
    topics: BTreeSet<String>,
    /// Until this tick it only warms up.
    rolls_after: Tick,
    aliases: Option<Aliases>,
    venue: Arc<VenuePlan>,
    encoder: CrowdEncoder,
    /// What a viewer has of each slice, who began with this reel.
    held: [Option<Held>; SLICES as usize],
    /// The end of the reel in which the last body has been seen to go.
    on_air_through: Tick,
    /// The end of the last reel in which the broadcast was switched off. It always begins with a reel.
    break_through: Tick,
    breaks: Breaks,
    clip: Clip,
    /// Each with the digest of its last tick. One machine's result never counts by itself, so they wait for the cluster's.
    takes: VecDeque<(Take, Digest)>,
    confirmed: Tick,
}

impl Camera {
    /// `bill` is as of the replayer's tick. Only cues on these `topics` are shown.
    pub fn new(replayer: Replayer, bill: Bill, topics: BTreeSet<String>, rolls_after: Tick) -> Camera {
        assert!(rolls_after.0.is_multiple_of(REEL_TICKS), "a camera rolls from the start of a reel");
        Camera {
            venue: VenuePlan::of(replayer.world().venue()).into(),
            replayer,
            bill,
            topics,
            rolls_after,
            aliases: None,
            encoder: CrowdEncoder::within(LIMITS),
            held: Default::default(),
            on_air_through: Tick::OPENING,
            break_through: Tick::OPENING,
            breaks: Breaks::LeftOut,
            clip: Clip::default(),
            takes: VecDeque::new(),
            confirmed: Tick::OPENING,
        }
    }

    pub fn with_breaks(self, breaks: Breaks) -> Camera {
        Camera { breaks, ..self }
    }

    /// The last that it has stepped.
    pub fn tick(&self) -> Tick {
        self.replayer.world().tick()
    }

    pub fn digest(&self) -> Digest {
        self.replayer.world().digest()
    }

    /// The events of the next tick, if nothing happens in it.
    pub fn idle_tick(&self) -> TickEvents {
        self.replayer.idle_tick()
    }

    /// `tick_events` are the next tick's, and `inputs` are sorted.
    pub fn step(&mut self, tick_events: &TickEvents, inputs: &[Input]) -> Result<(), WrongState> {
        self.replayer.step(tick_events, inputs)?;
        if tick_events.off_air.is_some() && !self.bill.is_off_air {
            self.begin_break();
        }
        self.bill.follow(tick_events);
        if self.bill.is_off_air {
            self.break_through = Tick(self.tick().0.next_multiple_of(REEL_TICKS));
        }
        if tick_events.venue.is_some() {
            self.venue = VenuePlan::of(self.replayer.world().venue()).into();
        }
        if self.aliases.is_none() {
            self.aliases = self.bill.numbering.as_ref().map(Aliases::new);
        }
        self.film_crowd();
        self.film_stage();
        if self.tick().0.is_multiple_of(Clip::TICKS) {
            self.cut();
        }
        tick_events.announced.iter().try_for_each(|&(tick, digest)| self.confirm(tick, digest))
    }

    /// The log hears of a switch some time after an archive has started with it. No checkpoint is kept with that archive's
    /// help meanwhile, so the break goes back to the last that was.
    fn begin_break(&mut self) {
        self.break_through = Tick((self.tick() - 1).0.next_multiple_of(REEL_TICKS));
        for (take, _) in self.takes.iter_mut().filter(|(take, _)| take.last > self.confirmed) {
            take.is_in_a_break = true;
            take.files.take_if(|_| self.breaks == Breaks::LeftOut);
        }
    }

    /// Tells what the cluster has announced for a tick. A digest covers all the ticks before it too.
    pub fn confirm(&mut self, tick: Tick, announced: Digest) -> Result<(), WrongState> {
        let mut known = self
            .takes
            .iter()
            .map(|(take, digest)| (take.last, *digest))
            .chain([(self.tick(), self.digest())]);
        match known.find(|&(of, _)| of == tick) {
            Some((_, ours)) if ours != announced => return Err(WrongState::Differs(tick)),
            Some(_) => self.confirmed = self.confirmed.max(tick),
            None => {}
        }
        Ok(())
    }

    /// The next second, once it has been confirmed.
    pub fn poll_take(&mut self) -> Option<Take> {
        self.takes.front().filter(|(take, _)| take.last <= self.confirmed)?;
        self.takes.pop_front().map(|(take, _)| take)
    }

    fn film_crowd(&mut self) {
        let (Some(aliases), world) = (&self.aliases, self.replayer.world()) else { return };
        let (tick, slice) = (world.tick(), FarView::slice_of_tick(world.tick()));
        if !world.bodies().is_empty() {
            self.on_air_through = Tick((tick + 2 * Clip::TICKS).0.next_multiple_of(REEL_TICKS));
        }
        // The encoder looks at no others in this tick.
        let is_sampled =
            |body: &&Body| u64::from(aliases.of(body.id).0) % SAMPLE_EVERY == tick.0 % SAMPLE_EVERY;
        let mut records =
            Vec::from_iter(world.bodies().iter().filter(is_sampled).map(|it| record(it, aliases)));
        let Some(coded) = self.encoder.encode(tick, records.iter()).filter(|_| tick > self.rolls_after)
        else {
            return;
        };
        let present = self.held[slice].map_or(District::WHOLE, |held| held.district);
        let (code, held) = coded.code_from(self.held[slice], coded.district_for(None, present));
        self.held[slice] = Some(held);
        records.retain(|record| coded.is_whole() && FarView::slice_of_body(record.body()) == slice);
        records.sort_unstable_by_key(Record::body);
        let fine = records.iter().map(|record| Fine::of(Level::USUAL, record.view()).0).collect();
        self.clip.showings.push(Showing { tick, piece: coded.bytes(code).to_vec(), fine });
    }

    fn film_stage(&mut self) {
        let (Some(aliases), world) = (&self.aliases, self.replayer.world()) else { return };
        if !world.tick().0.is_multiple_of(FOLLOWED_EVERY as u64) {
            return;
        }
        let mut records = Vec::new();
        for performer in
            world.bodies().iter().filter(|it| it.role() == PlayerRole::Performer).take(MAX_PERFORMERS)
        {
            let body = aliases.of(performer.id);
            records.push(record(performer, aliases));
            if let Some(profile) = self.bill.performer(performer.id)
                && self.clip.performers.iter().all(|billed| billed.body != body)
            {
                self.clip.performers.push(Billing {
                    body,
                    name: profile.name.clone(),
                    look: profile.look.clone(),
                });
            }
        }
        self.clip.stage.extend((!records.is_empty()).then_some((world.tick(), records)));
    }

    fn cut(&mut self) {
        let (last, filmed) = (self.tick(), std::mem::take(&mut self.clip));
        let schedule = self.bill.schedule.unwrap_or(Schedule { tick: last, starts: Time::default() });
        let time = schedule.start_of(last);
        let first = (last - Clip::TICKS).next();
        let is_in_a_break = last <= self.break_through;
        let is_on_air = last <= self.on_air_through
            && !self.bill.hides(first, last)
            && (!is_in_a_break || self.breaks == Breaks::Filmed);
        // A reel ahead is time to fetch a song, and gives little of the show away.
        self.bill.forget_cues_before(first);
        let is_on_air_at = |tick| tick <= last || !self.bill.hides(tick, tick);
        let cues =
            self.bill.cues().filter(|cue| cue.says.tick <= last + REEL_TICKS && is_on_air_at(cue.says.tick));
        let files = self.aliases.as_ref().filter(|_| is_on_air).map(|aliases| {
            let cues = cues.filter(|cue| self.topics.contains(&*cue.says.topic));
            let cues =
                cues.map(|cue| Cue { by: cue.by.map(|body| aliases.of(body)), ..cue.clone() }).collect();
            (Clip { last, time, venue: self.venue.hash, cues, ..filmed }.encode(), self.venue.clone())
        });
        if files.is_none() || last.0.is_multiple_of(REEL_TICKS) {
            self.held = Default::default();
        }
        if last > self.rolls_after {
            self.takes.push_back((Take { last, schedule, is_in_a_break, files }, self.digest()));
        }
    }
}

fn record(body: &Body, aliases: &Aliases) -> Record {
    let mut renamed = *body;
    renamed.id = aliases.of(body.id);
    Record::of(&renamed)
}
