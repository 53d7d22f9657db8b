//! Predicts the player's own body, by stepping it alone with the world's own rules.
//!
//! A scene has no velocity, and too little of the crowd to step that. So whatever a scene shows that the rules did not
//! foresee is taken for the crowd's *push* in that tick. The last few ticks are stepped again with their pushes whenever
//! anything is learnt, and then on to the present with every input that has been made.

use std::collections::VecDeque;

use quayside_wire::{Size, Stamped, Tier, View};
use quayside_world::{
    Body, BodyId, Ground, HEADROOM, Input, InputNumber, Intent, MAX_MOVE, Memo, PlayerRole, STEP, Tick,
    metres, units,
};

use super::{DrawnBody, Layer, TELEPORTED, TICKS, along, between, radians, square};

/// So many ticks before the newest scene are stepped again. By then the venue has an input, or has refused it.
const REPLAYED: usize = 16;
/// With no scene for so many ticks the body stops, rather than walks off alone.
const MOST_AHEAD: u64 = 36;
/// More than a player can make in that time, or in an outage that their body outlasts.
const MOST_INPUTS: usize = 1_024;
/// The most ticks by which a far player's inputs are stamped ahead.
const MOST_LEAD: f64 = 12.0;
/// A correction fades by 1/e in so many seconds, but never faster than so many metres a second.
const FADE_SECONDS: f32 = 0.15;
const FASTEST_FADE: f32 = 2.9;
/// A rollback moves a body by less than it can go in so many ticks. Only a steward moves it further.
const ROLLED_BACK: u64 = 9;
/// A view's rounding, along the ground.
const ROUNDING: i32 = units(1.0 / 256.0);
/// A body that is shown further than this above or below its prediction is not in a jump of its own.
const HOP: i32 = units(0.3);
/// The share of what was not foreseen that is put down to the body's speed. It is halved at so many units a tick, as a leap
/// is more often a rollback than a push.
const TO_SPEED: f32 = 0.5;
const DOUBTED: f32 = units(0.05) as f32;
/// A neighbour counts as 1 at no distance, and as 0 from so many metres on. This many of them halve the pace.
const IN_THE_WAY_WITHIN: f32 = 1.5;
const CROWDING_THAT_HALVES: f32 = 3.0;

pub struct Own {
    pub id: BodyId,
    /// By number: those that the base has not had.
    inputs: Vec<Stamped>,
    /// A far player's inputs are stamped so many ticks ahead, so their body is drawn as far ahead.
    lead: f64,
    past: Option<Past>,
    /// The prediction from the base on, as far as it has been needed.
    path: Vec<Body>,
    /// When it was last drawn, with what lead, and how far from its prediction.
    drawn: Option<(f64, f64)>,
    error: [f32; 3],
}

struct Past {
    /// The body at the end of a tick.
    base: (Tick, Body),
    /// One for each later tick, up to the newest scene's.
    pushes: VecDeque<Push>,
    shown: (View, Size),
}

/// What the crowd did in one tick.
#[derive(Clone, Copy)]
struct Push {
    by: [i32; 2],
    sped: [i32; 2],
    /// The height at which it was, if its own legs did not put it there.
    held: Option<i32>,
    /// The share of its pace that there was room for.
    freedom: f32,
}

impl Own {
    pub fn new(id: BodyId) -> Own {
        Own { id, inputs: Vec::new(), lead: 0.0, past: None, path: Vec::new(), drawn: None, error: [0.0; 3] }
    }

    /// This is no correction, so it shows at once.
    pub fn act(&mut self, now: f64, input: Stamped) {
        self.inputs.drain(..self.inputs.len().saturating_sub(MOST_INPUTS - 1));
        self.inputs.push(input);
        let lead = (input.tick.0 as f64 - now.floor()).clamp(0.0, MOST_LEAD);
        self.lead = lead.max(self.lead.midpoint(lead));
        self.path.clear();
    }

    pub fn take_back(&mut self, ground: &Ground, number: InputNumber) {
        self.correct(ground, |own| own.inputs.retain(|it| it.number != number));
    }

    pub fn see(&mut self, ground: &Ground, tick: Tick, tier: Tier, views: &[(View, Size)]) {
        let last_input = match tier {
            Tier::Own { last_input } => last_input,
            Tier::Final { .. } => InputNumber(u32::MAX),
            Tier::Others | Tier::Farther => return,
        };
        let Some((&(view, size), others)) = views.split_first().filter(|it| it.0.0.body == self.id) else {
            return;
        };
        if self.past.as_ref().is_none_or(|past| tick > past.newest()) {
            let freedom = freedom(view, others);
            let is_moved = self.past.as_ref().is_some_and(|past| past.cannot_reach(tick, view));
            self.correct(ground, |own| own.learn(ground, (tick, last_input), (view, size), freedom));
            if is_moved {
                self.error = [0.0; 3];
            }
        }
    }

    pub fn draw(&mut self, ground: &Ground, now: f64) -> Option<DrawnBody> {
        let (before, lead) = self.drawn.unwrap_or((now, self.lead));
        // A clock that is set back, or a new lead, is a correction too.
        let was = self.at(ground, before + lead)?.0;
        let is = self.at(ground, before.min(now) + self.lead)?.0;
        self.error = along(self.error, between(is, was), 1.0);
        self.drawn = Some((now, self.lead));

        let (seconds, gap) = ((now - before).max(0.0) as f32 / TICKS, square(self.error).sqrt());
        let kept = (seconds / -FADE_SECONDS).exp().max(1.0 - FASTEST_FADE * seconds / gap);
        self.error = if gap > TELEPORTED { [0.0; 3] } else { along([0.0; 3], self.error, kept) };

        let ((place, body), (view, size)) = (self.at(ground, now + self.lead)?, self.past.as_ref()?.shown);
        // Only the venue knows of surfing, and of a badge.
        let is_held = self.past.as_ref()?.pushes.back().is_some_and(|it| it.held.is_some());
        let mut pose = body.pose() | view.pose & (Body::SURFING | if is_held { Body::AIRBORNE } else { 0 });
        if pose >> Body::EMOTE_SHIFT == 0 && Memo::badge_in(view.pose) > 0 {
            pose |= view.pose >> Body::EMOTE_SHIFT << Body::EMOTE_SHIFT;
        }
        let (metres, facing) = (along(place, self.error, 1.0), radians(body.facing()));
        Some(DrawnBody { id: self.id, metres, facing, pose, size, layer: Layer::Own })
    }

    /// Makes a change to the prediction, by which the body as it was last drawn does not move.
    fn correct(&mut self, ground: &Ground, change: impl FnOnce(&mut Own)) {
        let when = self.drawn.map(|(tick, lead)| tick + lead);
        let was = when.and_then(|when| self.at(ground, when));
        change(self);
        self.path.clear();
        if let Some(((was, _), (is, _))) = was.zip(when.and_then(|when| self.at(ground, when))) {
            self.error = along(self.error, between(is, was), 1.0);
        }
    }

    /// The place at a tick with its fraction, and the body in that tick.
    fn at(&mut self, ground: &Ground, tick: f64) -> Option<([f32; 3], Body)> {
        let past = self.past.as_ref()?;
        let most = (past.pushes.len() as u64 + MOST_AHEAD) as f64;
        let ticks = (tick - past.base.0.0 as f64).max(0.0).min(most);
        while self.path.len() < ticks as usize + 2 {
            let nth = self.path.len();
            let next = self.path.last().map(|&body| past.step(ground, body, nth - 1, &self.inputs));
            self.path.push(next.unwrap_or(past.base.1));
        }
        let (from, to) = (self.path[ticks as usize], self.path[ticks as usize + 1]);
        let place = |it: Body| [it.place().x, it.place().y, it.elevation()].map(|units| metres(units) as f32);
        Some((along(place(from), between(place(from), place(to)), ticks.fract() as f32), from))
    }

    fn learn(
        &mut self,
        ground: &Ground,
        (tick, last_input): (Tick, InputNumber),
        shown: (View, Size),
        freedom: f32,
    ) {
        let view = shown.0;
        let (place, z) = (view.place(), units(view.metres()[2].into()));
        let Some(past) = self.past.as_mut().filter(|past| tick.since(past.newest()) <= MOST_AHEAD) else {
            return self.begin(tick, shown, freedom);
        };
        let (ticks, known) = (tick.since(past.newest()), past.pushes.len());
        past.pushes.resize(known + ticks as usize, past.push(known));
        let had = &self.inputs[..self.inputs.partition_point(|it| it.number <= last_input)];
        let push = past.pushes.back_mut().expect("the scene is of a later tick");
        let was_held = push.held.take().is_some();
        let guess = (0..past.pushes.len()).fold(past.base.1, |body, nth| past.step(ground, body, nth, had));

        let unforeseen = |seen: i32, guessed: i32| {
            let off = seen.saturating_sub(guessed);
            off - off.clamp(-ROUNDING, ROUNDING)
        };
        let by = [unforeseen(place.x, guess.place().x), unforeseen(place.y, guess.place().y)];
        // No push does this, and replaying it could take the body through a wall.
        if by.iter().any(|it| it.unsigned_abs() > 5 * MAX_MOVE as u32) {
            return self.begin(tick, shown, freedom);
        }
        let push = past.pushes.back_mut().expect("the scene is of a later tick");
        let speed = by.map(|it| it as f32 / ticks as f32);
        let share = TO_SPEED / (1.0 + square([speed[0], speed[1], 0.0]) / (DOUBTED * DOUBTED));
        (push.by, push.sped) = (by, speed.map(|it| (it * share) as i32));
        let is_aloft = view.pose & (Body::AIRBORNE | Body::SURFING) != 0;
        let is_held = view.pose & Body::SURFING != 0 || (was_held && is_aloft);
        push.held = (is_held || z.abs_diff(guess.elevation()) > HOP as u32).then_some(z);
        (push.freedom, past.shown) = (freedom, shown);

        while past.pushes.len() > REPLAYED {
            past.base = (past.base.0.next(), past.step(ground, past.base.1, 0, &self.inputs));
            past.pushes.pop_front();
        }
        self.take_old_inputs();
    }

    /// Starts from a body at rest where it is shown, which still means to do what it last did.
    fn begin(&mut self, tick: Tick, shown: (View, Size), freedom: f32) {
        let (view, old) = (shown.0, self.past.as_ref().map(|past| past.base.1));
        let z = units(view.metres()[2].into());
        let intent = old.map_or(Intent { facing: view.facing, ..Intent::default() }, |it| it.intent());
        let role = if view.pose & Body::PERFORMER != 0 { PlayerRole::Performer } else { PlayerRole::Fan };
        let mut body = Body::carried_over(self.id, view.place(), z, intent, InputNumber(0)).in_role(role);
        // No scene says which passes it has, so a zone that admits any is left to the venue.
        body.set_memo(Memo { passes: u8::MAX, ..Memo::default() });
        let pushes = [Push { by: [0; 2], sped: [0; 2], held: None, freedom }].into();
        self.past = Some(Past { base: (Tick(tick.0.saturating_sub(1)), body), pushes, shown });
        self.take_old_inputs();
    }

    /// Of inputs for ticks up to the base's, the base keeps only the intent that holds.
    fn take_old_inputs(&mut self) {
        let Some(Past { base: (tick, body), .. }) = &mut self.past else { return };
        for input in self.inputs.extract_if(.., |it| it.tick <= *tick) {
            *body = body.meaning(input.number, input.intent);
        }
    }
}

impl Past {
    fn newest(&self) -> Tick {
        Tick(self.base.0.0.saturating_add(self.pushes.len() as u64))
    }

    fn cannot_reach(&self, tick: Tick, view: View) -> bool {
        let [east, north, _] = between(self.shown.0.metres(), view.metres());
        let ticks = tick.since(self.newest()).saturating_add(ROLLED_BACK);
        square([east, north, 0.0]).sqrt() > ticks as f32 * metres(MAX_MOVE) as f32
    }

    /// That of the `nth` tick after the base's, from 0, or a guess at it.
    fn push(&self, nth: usize) -> Push {
        let guess = || Push { by: [0; 2], sped: [0; 2], ..self.pushes[self.pushes.len() - 1] };
        self.pushes.get(nth).copied().unwrap_or_else(guess)
    }

    /// Takes a body through the `nth` tick after the base's.
    fn step(&self, ground: &Ground, mut body: Body, nth: usize, inputs: &[Stamped]) -> Body {
        let (tick, push) = (Tick(self.base.0.0.saturating_add(nth as u64 + 1)), self.push(nth));
        body.advance_alone(ground);
        body = body.pushed(push.by, push.sped);
        body = push.held.map_or(body, |z| body.held_at(z));
        let input = |it: &Stamped| Input { body: body.id, number: it.number, intent: it.intent };
        let inputs = Vec::from_iter(inputs.iter().filter(|it| it.tick == tick).map(input));
        body.act_hindered(&inputs, push.freedom);
        body
    }
}

/// The share of what legs would do on empty ground that the crowd around lets them do.
fn freedom(own: View, others: &[(View, Size)]) -> f32 {
    let nearness = |(other, _): &(View, Size)| {
        let [east, north, up] = between(own.metres(), other.metres());
        let is_level = f64::from(up.abs()) < metres(HEADROOM + STEP);
        if is_level { (1.0 - square([east, north, 0.0]).sqrt() / IN_THE_WAY_WITHIN).max(0.0) } else { 0.0 }
    };
    1.0 / (1.0 + others.iter().map(nearness).sum::<f32>() / CROWDING_THAT_HALVES)
}
