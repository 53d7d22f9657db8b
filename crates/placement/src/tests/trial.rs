//! Placement with the rest of the cluster taken away. One solver steps the whole crowd; each lot's survey
//! sees its own part of that, and plans take effect as late as they would through the log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Survey;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_placement::{PlanInput, Planner, SURVEY_EVERY, Sizer, Sizing, survey};
use quayside_world::scenes::Scene;
use quayside_world::{Body, Bounds, Islands, TICKS_PER_SECOND, Touch, Wholeness, metres, units};

/// Ticks from a survey to the first tick of its plan.
const PLAN_DELAY: u64 = 9;
/// A lane is sent everyone who is this close to its lot's rectangle.
const HALO_MARGIN: i32 = units(4.0);

pub struct Trial {
    pub scene: Scene,
    pub nodes: usize,
    pub sizer: Sizer,
    /// What a body takes of its owner's time, and what each of its pairs adds.
    pub price: Duration,
    pub pair_price: Duration,
    /// That each owner shares that time among.
    pub workers: u8,
    /// Islands of so many are judged, whatever the sizer says fits a node.
    pub least_fit: usize,
    fits: usize,
    pub planner: Planner,
    /// No plan is made, as while the log or the directors recover.
    pub is_held_up: bool,
    /// By body, as in the scene. Newcomers go by the landings.
    pub lots: Vec<LotId>,
    pub figures: Figures,
    lot_count: usize,
    landings: Vec<(LotId, Bounds)>,
    surveys: Vec<Survey>,
    /// Sealed, and not yet in effect.
    tick_events: VecDeque<Arc<TickEvents>>,
    /// Of the whole crowd, as the check would find them.
    islands: Islands,
}

#[derive(Clone, Debug, Default)]
pub struct Figures {
    pub ticks: u64,
    pub wholeness: Wholeness,
    pub merges: u64,
    pub handoffs: usize,
    /// In one tick.
    pub most_handoffs: usize,
    /// For each tick: the largest lot over the mean, and the bodies in halos over all bodies.
    pub imbalances: Vec<f64>,
    pub halos: Vec<f64>,
    /// For each tick: the lots that have anyone, the time that the heaviest takes, and the largest island that fits.
    pub sizes: Vec<(usize, Duration, usize)>,
    pub plan_times: Vec<Duration>,
    /// In metres, of the pairs that overlap: within a lot, and across a cut.
    pub overlaps: [Vec<f32>; 2],
}

impl Figures {
    pub fn per_second(&self, count: u64) -> f64 {
        (count * TICKS_PER_SECOND) as f64 / self.ticks as f64
    }
}

impl Trial {
    pub fn new(scene: Scene, nodes: usize) -> Trial {
        Trial {
            scene,
            nodes,
            sizer: Sizer::new(Sizing::default()),
            price: Duration::ZERO,
            pair_price: Duration::ZERO,
            workers: 1,
            least_fit: 0,
            fits: 0,
            planner: Planner::default(),
            is_held_up: false,
            lots: Vec::new(),
            figures: Figures::default(),
            lot_count: 1,
            landings: Vec::new(),
            surveys: Vec::new(),
            tick_events: VecDeque::new(),
            islands: Islands::default(),
        }
    }

    /// The figures of the next `seconds`. `cue` is called before each tick.
    pub fn run(&mut self, seconds: u64, mut cue: impl FnMut(&mut Scene)) -> Figures {
        for _ in 0..seconds * TICKS_PER_SECOND {
            cue(&mut self.scene);
            self.step();
        }
        std::mem::take(&mut self.figures)
    }

    fn step(&mut self) {
        self.land_newcomers();
        self.scene.step();
        self.hand_off();
        let near: Vec<Touch> = self.scene.near().collect();
        let mut members = vec![Vec::new(); self.surveys.len().max(self.lot_count)];
        (0..).zip(&self.lots).for_each(|(index, lot)| members[lot.index()].push(index));
        self.surveys.resize_with(members.len(), Survey::default);
        let halos: usize = (0..).zip(&members).map(|(lot, own)| self.observe(LotId(lot), own, &near)).sum();
        if self.scene.tick.0.is_multiple_of(SURVEY_EVERY) && !self.is_held_up {
            self.plan();
        }

        let (figures, bodies) = (&mut self.figures, self.lots.len());
        let largest = members.iter().map(Vec::len).max().unwrap_or(0);
        figures.ticks += 1;
        figures.merges +=
            u64::from(self.islands.observe(self.scene.tick, &self.scene.bodies, self.scene.touches()).merges);
        figures.wholeness +=
            self.islands.wholeness(self.fits.max(self.least_fit), |id| self.lots[id.0 as usize - 1]);
        for Touch { a, b, depth } in near.iter().copied().filter(|touch| touch.depth > 0) {
            let is_across = self.lots[a as usize] != self.lots[b as usize];
            figures.overlaps[usize::from(is_across)].push(metres(depth) as f32);
        }
        figures.imbalances.push((largest * self.lot_count) as f64 / bodies as f64);
        let times = self.surveys.iter().map(Survey::time);
        let peopled = members.iter().filter(|own| !own.is_empty()).count();
        figures.sizes.push((peopled, times.max().unwrap_or_default(), self.fits));
        figures.halos.push(halos as f64 / bodies as f64);
    }

    fn land_newcomers(&mut self) {
        let landing = |body: &Body| self.landings.iter().find(|(_, cell)| cell.contains(body.place()));
        let newcomers = self.scene.bodies[self.lots.len()..].iter();
        self.lots.extend(newcomers.map(|body| landing(body).map_or(LotId(0), |&(lot, _)| lot)));
    }

    fn hand_off(&mut self) {
        let Some(tick_events) =
            self.tick_events.pop_front_if(|tick_events| tick_events.tick == self.scene.tick)
        else {
            return;
        };
        for handoff in &tick_events.handoffs {
            for body in &handoff.bodies {
                let lot = std::mem::replace(&mut self.lots[body.0 as usize - 1], handoff.taker);
                assert_eq!(lot, handoff.giver, "body {body} was asked of a lot that does not have it");
            }
            self.figures.handoffs += handoff.bodies.len();
        }
    }

    /// Surveys what a lot's lane would see, and gives the size of the halo.
    fn observe(&mut self, lot: LotId, own: &[usize], touches: &[Touch]) -> usize {
        let crowd = &self.scene.bodies;
        let near =
            Bounds::around(own.iter().map(|&index| crowd[index].place())).map(|b| b.grown(HALO_MARGIN));
        let in_halo = |&index: &usize| {
            self.lots[index] != lot && near.is_some_and(|b| b.contains(crowd[index].place()))
        };
        let (mut bodies, mut local) = (Vec::new(), vec![0; crowd.len()]);
        for index in own.iter().copied().chain((0..crowd.len()).filter(in_halo)) {
            local[index] = bodies.len() as u32;
            bodies.push(crowd[index]);
        }
        let ours =
            touches.iter().filter(|t| self.lots[t.a as usize] == lot || self.lots[t.b as usize] == lot);
        let ours = ours.map(|t| Touch { a: local[t.a as usize], b: local[t.b as usize], ..*t });
        let survey = survey(lot, self.scene.tick, &bodies, own.len(), ours);
        let pairs: u32 = survey.pairs.iter().map(|&pairs| u32::from(pairs)).sum();
        let price = self.price + self.pair_price * pairs / own.len().max(1) as u32;
        self.surveys[lot.index()] = Survey { price: Some(price), workers: self.workers, ..survey };
        bodies.len() - own.len()
    }

    fn plan(&mut self) {
        self.fits = self.sizer.weigh(&mut self.surveys, self.nodes);
        self.lot_count = self.sizer.lots(self.lots.len(), self.nodes, self.lot_count);
        let plan_input = PlanInput {
            surveys: self.surveys.clone(),
            tick_events: self.tick_events.iter().cloned().collect(),
            lots: self.lot_count,
            sizing: self.sizer.sizing,
            fits: self.fits,
        };
        let started = Instant::now();
        let plan = self.planner.plan(plan_input);
        self.figures.plan_times.push(started.elapsed());
        self.landings = plan.landings;
        self.figures.most_handoffs =
            self.figures.most_handoffs.max(plan.handoffs.iter().map(|it| it.bodies.len()).sum());
        let tick = self.scene.tick + PLAN_DELAY;
        self.tick_events.push_back(Arc::new(TickEvents {
            tick,
            handoffs: plan.handoffs,
            ..TickEvents::default()
        }));
    }
}
