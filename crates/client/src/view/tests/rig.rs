//! A venue in virtual time, which steps the real world and rolls it back as late inputs come, and one player's view of it.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::broadcast::{Clip, Showing as CodedShowing};
use quayside_wire::{Code, CrowdEncoder, FAR_EVERY, FARTHER, NEAREST, Record, Size, Stamped, Tier, View};
use quayside_world::scenes::Scene;
use quayside_world::{Body, BodyId, Digest, Input, InputNumber, Intent, Solver, Tick, act_all, metres};

use crate::{ClipDecoder, DrawnBody, LiveView, Moment, Showing};

/// A tick is final once its input window has closed.
const WINDOW: u64 = 9;
/// From a tick's start to its scene leaving the gate, in ticks.
const WORK: f64 = 0.6;

enum News {
    Scene(Tick, Tier, Vec<(View, Size)>),
    Crowd(Showing),
}

/// What the player is sent.
#[derive(Clone, Copy, PartialEq)]
pub enum Line {
    Whole,
    /// As by a partner that covers.
    OnlyFinal,
    Down,
}

pub struct Rig {
    pub view: LiveView,
    pub me: BodyId,
    pub now: f64,
    pub line: Line,
    pub has_whole_crowd: bool,
    /// Every final tick's bodies, from `first` on.
    pub finals: Vec<Vec<Body>>,
    first: u64,
    /// In ticks.
    one_way: f64,
    frames_a_tick: f64,
    /// It scripts the others. Its bodies are those of the last provisional tick.
    scene: Scene,
    /// Each input that is not final, with its tick and when it reaches the venue.
    inputs: Vec<(u64, f64, Input)>,
    made: u32,
    solver: Solver,
    crowd: (CrowdEncoder, ClipDecoder),
    coming: VecDeque<(f64, News)>,
}

pub fn place_of(body: &Body) -> [f32; 3] {
    [body.place().x, body.place().y, body.elevation()].map(|it| metres(it) as f32)
}

impl Rig {
    /// The player takes over a body of the scene.
    pub fn new(scene: Scene, me: BodyId, one_way_ms: u32, frames_a_second: u32) -> Rig {
        let mut view = LiveView::default();
        view.set_venue(&scene.venue);
        view.set_body(me);
        Rig {
            view,
            me,
            now: scene.tick.0 as f64 + 0.2,
            line: Line::Whole,
            has_whole_crowd: false,
            finals: vec![scene.bodies.clone()],
            first: scene.tick.0,
            one_way: f64::from(one_way_ms) * 0.03,
            frames_a_tick: f64::from(frames_a_second) / 30.0,
            made: scene.bodies[me.0 as usize - 1].last_input().0,
            scene,
            inputs: Vec::new(),
            solver: Solver::default(),
            crowd: Default::default(),
            coming: VecDeque::new(),
        }
    }

    pub fn act(&mut self, intent: Intent) -> InputNumber {
        self.made += 1;
        let (number, tick) = (InputNumber(self.made), self.now as u64);
        self.view.act(self.now, Stamped { number, tick: Tick(tick), intent });
        if self.line != Line::Down {
            self.inputs.push((tick, self.now + self.one_way, Input { body: self.me, number, intent }));
        }
        number
    }

    /// Lets a frame's time pass, and draws.
    pub fn frame(&mut self) -> &[DrawnBody] {
        self.now += 1.0 / self.frames_a_tick;
        while self.scene.tick.0 as f64 + 1.0 + WORK <= self.now {
            self.tick();
        }
        while let Some((came, news)) = self.coming.pop_front_if(|it| it.0 <= self.now) {
            match news {
                News::Scene(tick, tier, views) => self.view.see(came, tick, tier, views),
                News::Crowd(showing) => self.view.add(showing),
            }
        }
        self.view.draw(Moment::of_a_player(self.now, Duration::from_secs_f64(self.one_way / 15.0)))
    }

    /// Where a body finally was, if that tick is final by now.
    pub fn truth(&self, body: BodyId, tick: f64) -> Option<[f32; 3]> {
        let at = |tick: u64| {
            Some(place_of(&self.finals.get(tick.checked_sub(self.first)? as usize)?[body.0 as usize - 1]))
        };
        let (from, to) = (at(tick as u64)?, at(tick as u64 + 1)?);
        Some(crate::view::along(from, crate::view::between(from, to), tick.fract() as f32))
    }

    /// As a steward does, in the last final tick.
    pub fn relocate(&mut self, newcomer: Body) {
        quayside_world::relocate_all(self.finals.last_mut().unwrap(), [newcomer]);
    }

    fn tick(&mut self) {
        self.scene.script();
        self.scene.tick = self.scene.tick.next();
        let tick = self.scene.tick.0;
        // The others are from 15 to 250 ms away.
        let comes = |it: &Input| tick as f64 + 0.45 + f64::from(it.body.0 * 37 % 71) / 10.0;
        let others = self.scene.inputs().iter().filter(|it| it.body != self.me);
        self.inputs.extend(others.map(|it| (tick, comes(it), *it)));
        self.inputs.sort_by_key(|it| (it.0, it.2));

        let last_final = self.first + self.finals.len() as u64 - 1;
        let (mut shown, sent) = (self.finals.last().unwrap().clone(), tick as f64 + WORK);
        for each in last_final + 1..=tick {
            let (is_final, count) = (each + WINDOW <= tick, shown.len());
            let had = self.inputs.iter().filter(|it| it.0 == each && (it.1 <= sent || is_final));
            self.solver.advance(&self.scene.ground, &mut shown, count);
            act_all(&mut shown, &Vec::from_iter(had.map(|it| it.2)));
            if is_final {
                self.finals.push(shown.clone());
                self.inputs.retain(|it| it.0 > each);
                self.send_final(Tick(each), &shown, sent);
            }
        }
        if self.line == Line::Whole {
            let (nearest, last_input) = (self.nearest(&shown), shown[self.me.0 as usize - 1].last_input());
            let is_due = |it: &(View, Size)| (u64::from(it.0.body.0) + tick).is_multiple_of(FAR_EVERY as u64);
            let farther = nearest.iter().copied().skip(1 + NEAREST).take(FARTHER).filter(is_due);
            let farther = farther.map(|(view, size)| (view.coarse(), size)).collect();
            let own = nearest.into_iter().take(1 + NEAREST).collect();
            self.send(sent, News::Scene(Tick(tick), Tier::Own { last_input }, own));
            self.send(sent, News::Scene(Tick(tick), Tier::Farther, farther));
        }
        self.scene.bodies = shown;
    }

    fn send_final(&mut self, tick: Tick, bodies: &[Body], sent: f64) {
        if self.line != Line::Down {
            let views = self.nearest(bodies).into_iter().take(1 + NEAREST).collect();
            self.send(sent, News::Scene(tick, Tier::Final { digest: Digest::default() }, views));
        }
        if !self.has_whole_crowd {
            return;
        }
        let coded = self.crowd.0.encode(tick, Vec::from_iter(bodies.iter().map(Record::of)).iter());
        if let Some(coded) = coded.filter(|_| self.line == Line::Whole) {
            let showing = CodedShowing { tick, piece: coded.bytes(Code::Key).to_vec(), fine: Vec::new() };
            let showings =
                self.crowd.1.showings(&Clip { showings: vec![showing], ..Clip::default() }).unwrap();
            showings.into_iter().for_each(|it| self.send(sent, News::Crowd(it)));
        }
    }

    fn send(&mut self, sent: f64, news: News) {
        self.coming.push_back((sent + self.one_way, news));
    }

    fn nearest(&self, bodies: &[Body]) -> Vec<(View, Size)> {
        let me = place_of(&bodies[self.me.0 as usize - 1]);
        let mut all = Vec::from_iter(bodies.iter().map(|it| (View::of(it), Size::of(it))));
        let far = |it: &View| crate::view::square(crate::view::between(me, it.metres()));
        all.sort_by_cached_key(|it| (it.0.body != self.me, far(&it.0).to_bits()));
        all
    }
}
