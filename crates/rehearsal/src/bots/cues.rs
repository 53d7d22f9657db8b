//! Which of its cues hold for a player at the moment.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_world::Place;
use serde::{Deserialize, Serialize};

use crate::scenario::{Abuse, Action, Cue, Deed, Line, Movement, Stream, Way};

/// What the cues that hold add up to. Of two of a kind the later counts, but lags add up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directions {
    pub movement: Movement,
    /// When the movement's cue was given, which its players all know.
    pub movement_since: Duration,
    pub jump_bpm: Option<f64>,
    pub shoves_per_s: f64,
    pub surf_to: Option<Place>,
    pub stream: Option<Stream>,
    pub inputs_per_s: Option<f64>,
    pub up: Lag,
    pub down: Lag,
    pub stalled: bool,
    pub abuses: Vec<Abuse>,
}

/// What `lag` cues do to one way of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    pub delay: Duration,
    pub loss: Option<f64>,
}

impl Directions {
    pub fn of<'a>(cues: impl IntoIterator<Item = &'a Cue>) -> Directions {
        let mut directions = Directions {
            movement: Movement::Idle,
            movement_since: Duration::ZERO,
            jump_bpm: None,
            shoves_per_s: 0.0,
            surf_to: None,
            stream: None,
            inputs_per_s: None,
            up: Lag::default(),
            down: Lag::default(),
            stalled: false,
            abuses: Vec::new(),
        };
        cues.into_iter().for_each(|cue| directions.add(cue));
        directions
    }

    pub fn has_lag(&self) -> bool {
        [self.up, self.down] != [Lag::default(); 2]
    }

    fn add(&mut self, cue: &Cue) {
        match cue.deed {
            Deed::Move(movement) => (self.movement, self.movement_since) = (movement, cue.at),
            Deed::Act(Action::Jump { bpm }) => self.jump_bpm = Some(bpm),
            Deed::Act(Action::Shove { per_s }) => self.shoves_per_s = per_s,
            Deed::Act(Action::Surf { to }) => self.surf_to = Some(to),
            Deed::Act(Action::Stream(stream)) => self.stream = Some(stream),
            Deed::Act(Action::Say { .. }) => {}
            Deed::Line(Line::Rate { inputs_per_s }) => self.inputs_per_s = Some(inputs_per_s),
            Deed::Line(Line::Lag { add, loss, way }) => {
                for (lag, spared_by) in [(&mut self.up, Way::Down), (&mut self.down, Way::Up)] {
                    if way != spared_by {
                        *lag = Lag { delay: lag.delay + add, loss: loss.or(lag.loss) };
                    }
                }
            }
            Deed::Line(Line::Stall) => self.stalled = true,
            Deed::Line(Line::Abuse(abuse)) => self.abuses.push(abuse),
            Deed::Line(Line::Reconnect { .. } | Line::Vanish | Line::Leave { .. }) => {}
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CueSheet {
    coming: VecDeque<Cue>,
    holding: Vec<Cue>,
    next_change: Duration,
}

impl CueSheet {
    /// `cues` are in order of time.
    pub fn new(cues: impl IntoIterator<Item = Cue>) -> CueSheet {
        CueSheet { coming: cues.into_iter().collect(), holding: Vec::new(), next_change: Duration::ZERO }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_change
    }

    /// Starts and ends what is due, and gives what has just started. `place` is where the player believes
    /// that it stands, if it has a body.
    pub fn advance(&mut self, now: Duration, place: Option<Place>) -> Vec<Deed> {
        let mut started = Vec::new();
        while let Some(cue) = self.coming.pop_front_if(|cue| cue.at <= now) {
            if cue.within.is_none_or(|area| place.is_some_and(|place| area.contains(place))) {
                if is_movement(&cue) {
                    // An earlier movement that has an end is dropped. One without an end holds again once the new one
                    // is over.
                    self.holding.retain(|held| !is_movement(held) || held.lasts.is_none());
                }
                self.holding.push(cue);
                started.push(cue.deed);
            }
        }
        let end = |cue: &Cue| cue.lasts.map_or(Duration::MAX, |lasts| cue.at + lasts);
        self.holding.retain(|cue| end(cue) > now);
        let next_start = self.coming.front().map_or(Duration::MAX, |cue| cue.at);
        self.next_change = self.holding.iter().map(end).fold(next_start, Duration::min);
        started
    }

    pub fn directions(&self) -> Directions {
        Directions::of(&self.holding)
    }
}

fn is_movement(cue: &Cue) -> bool {
    matches!(cue.deed, Deed::Move(_))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bots::tests::scenario;

    #[test]
    fn cues_run_on_top_of_each_other_and_end_on_time() {
        let scenario = scenario(
            r#"count = 1
            spawn = "pit"
            cues = [
              { at_s = 1, do = "wander", area = "pit" },
              { at_s = 2, do = "lag", add_ms = 100, loss = 0.5, for_s = 3 },
              { at_s = 3, do = "lag", add_ms = 50 },
              { at_s = 3, do = "lag", add_ms = 7, loss = 0.1, way = "down" },
              { at_s = 3, do = "mosh", area = "pit", for_s = 2 },
              { at_s = 4, do = "idle", within = "plaza" },
              { at_s = 4, do = "jump", bpm = 120, within = "pit" },
            ]"#,
        );
        let mut sheet = CueSheet::new(scenario.crowds[0].cues.clone());
        let mut at = |seconds| {
            assert!(sheet.is_due(Duration::from_secs(seconds)));
            sheet.advance(Duration::from_secs(seconds), Some(Place::from_metres(100.0, 20.0)));
            sheet.directions()
        };
        assert_eq!(at(0).movement, Movement::Idle);

        let during = at(4);
        assert!(matches!(during.movement, Movement::Mosh { .. }));
        assert_eq!(
            (during.up.delay.as_millis(), during.up.loss, during.jump_bpm),
            (150, Some(0.5), Some(120.0))
        );
        assert_eq!((during.down.delay.as_millis(), during.down.loss), (157, Some(0.1)));

        let after = at(5);
        assert!(matches!(after.movement, Movement::Wander { .. }));
        assert_eq!((after.up.delay.as_millis(), after.up.loss), (50, None));
    }
}
