//! When a player sends an input, and what is in it.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use quayside_world::{Intent, Place, PlayerRole, TICKS_PER_SECOND};
use serde::{Deserialize, Serialize};

use super::cues::{CueSheet, Directions};
use super::huddle::Huddles;
use super::role::Role;
use super::routes::Routes;
use super::steering::{Moment, Steering, point};
use crate::scenario::{Action, Deed, Movement, Scenario};

const TICK_SECONDS: f64 = 1.0 / TICKS_PER_SECOND as f64;

/// A player's behaviour, without any connection. Times count from the start of the script.
#[derive(Debug, Serialize, Deserialize)]
pub struct Behaviour {
    directions: Directions,
    sheet: CueSheet,
    crowd: usize,
    huddles: Huddles,
    steering: Steering,
    /// Every process has its own.
    #[serde(skip)]
    pub routes: Arc<Routes>,
    role: PlayerRole,
    #[serde(with = "crate::bots::saved::rng")]
    rng: Rng,
    usual_inputs_per_s: f64,
    /// Inputs that it is behind its rate by. A jump or a shove cannot wait, and is paid off afterwards.
    owed: f64,
    last_input: Duration,
    last_beat: Option<u64>,
    /// When the stage has called for everybody to jump.
    called_jump: Option<Duration>,
    held_intent: Intent,
    /// For the show's rules. The first goes before its next input.
    words: Vec<u16>,
    has_ended: bool,
}

impl Behaviour {
    pub fn new(scenario: &Scenario, routes: &Arc<Routes>, role: &Role) -> Behaviour {
        let mut rng = Rng::with_seed(role.seed);
        let cues = &scenario.crowds[role.crowd].cues;
        Behaviour {
            directions: Directions::of([]),
            sheet: CueSheet::new(role.cues.iter().map(|&cue| cues[cue])),
            crowd: role.crowd,
            huddles: Huddles::default(),
            steering: Steering::new(&mut rng),
            routes: routes.clone(),
            role: scenario.crowds[role.crowd].role,
            usual_inputs_per_s: role.inputs_per_s,
            owed: rng.f64(),
            rng,
            last_input: Duration::ZERO,
            last_beat: None,
            called_jump: None,
            held_intent: Intent::default(),
            words: Vec::new(),
            has_ended: false,
        }
    }

    pub fn directions(&self) -> &Directions {
        &self.directions
    }

    pub fn is_cued(&self, now: Duration) -> bool {
        self.sheet.is_due(now)
    }

    /// Gives the deeds that have just begun.
    pub fn take_cues(&mut self, scenario: &Scenario, now: Duration, place: Option<Place>) -> Vec<Deed> {
        let started = self.sheet.advance(now, place);
        let old = std::mem::replace(&mut self.directions, self.sheet.directions());
        let new = &self.directions;
        if (old.movement, old.movement_since) != (new.movement, new.movement_since) {
            self.huddles = Huddles::new(scenario.seed, &scenario.crowds[self.crowd], new.movement_since);
            self.steering.start_afresh();
        }
        if old.jump_bpm != new.jump_bpm {
            self.last_beat = None;
        }
        for deed in &started {
            if let Deed::Act(Action::Say { word }) = *deed {
                self.words.push(word);
            }
        }
        started
    }

    /// To be said just before the intent that it has decided on.
    pub fn take_word(&mut self) -> Option<u16> {
        (!self.words.is_empty()).then(|| self.words.remove(0))
    }

    /// Ends every cue. Says whether this is the first time.
    pub fn end_script(&mut self) -> bool {
        self.directions = Directions::of([]);
        !std::mem::replace(&mut self.has_ended, true)
    }

    /// What it last decided, without any jump or shove.
    pub fn held_intent(&self) -> Intent {
        self.held_intent
    }

    pub fn jump_at(&mut self, at: Duration) {
        self.called_jump = Some(at);
    }

    pub fn enter_new_body(&mut self) {
        self.steering.start_afresh();
    }

    /// To be called once a tick. `place`, which has a height, is asked only when there is an input to make.
    pub fn decide(&mut self, now: Duration, place: impl FnOnce() -> Option<(Place, i32)>) -> Option<Intent> {
        let jumps = self.hears_beat(now) | self.called_jump.take_if(|at| *at <= now).is_some();
        let shoves = self.rng.f64() < self.directions.shoves_per_s * TICK_SECONDS;
        self.owed += self.directions.inputs_per_s.unwrap_or(self.usual_inputs_per_s) * TICK_SECONDS;
        // The threshold is drawn anew each time, so that the mean is exact and the gaps are not.
        if self.owed <= self.rng.f64() && !jumps && !shoves && self.words.is_empty() {
            return None;
        }
        self.owed = (self.owed - 1.0).max(-2.0);

        let intent = place().map_or_else(Intent::default, |place| self.steer(now, place));
        self.held_intent = intent;
        let intent = if jumps { intent.and_jump() } else { intent };
        Some(if shoves { intent.and_shove() } else { intent })
    }

    fn steer(&mut self, now: Duration, (place, z): (Place, i32)) -> Intent {
        let moment = Moment {
            at: point(place),
            elapsed: now.saturating_sub(self.directions.movement_since).as_secs_f32(),
            gap: now.saturating_sub(std::mem::replace(&mut self.last_input, now)).as_secs_f32().min(2.0),
        };
        if let (Movement::Walk { to, floor, speed }, None) =
            (self.directions.movement, self.directions.surf_to)
            && let Some(waypoint) = self.routes.waypoint(self.role, (place, z), (to, floor))
        {
            return self.steering.pass(waypoint, speed as f32, moment);
        }
        match self.directions.surf_to {
            Some(to) => self.steering.surf(to, moment),
            None => self.steering.decide(self.directions.movement, &self.huddles, moment, &mut self.rng),
        }
    }

    /// The music starts with the script, so everyone at one tempo has the same beat.
    fn hears_beat(&mut self, now: Duration) -> bool {
        let Some(bpm) = self.directions.jump_bpm else { return false };
        let beat = (now.as_secs_f64() * bpm / 60.0) as u64;
        self.last_beat.replace(beat).is_some_and(|last| last < beat)
    }
}
