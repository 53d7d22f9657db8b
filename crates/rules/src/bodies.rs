//! The rules' part in each body's tick.

use std::sync::Arc;

use quayside_cluster::protocol::show::{Module, ShowState, Stage, Takings, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::{Body, BodyId, Digest, Input, Memo, StateSum, TICKS_PER_SECOND, Tick};

use crate::abi::{BODY_FUEL, MEAN_BODY_FUEL, Me, SUM_COUNT};
use crate::guest::{Guest, HostFault, with_guest};
use crate::show::hash_of;
use crate::transit::Deliveries;

/// A smaller crowd may use as much fuel as this many, so that a few players who make the rules trap cannot halt them.
const SMALLEST_CROWD: u64 = 32;

/// What the bodies of one tick go by.
#[derive(Clone, Debug)]
pub struct Ruling {
    pub(crate) module: Module,
    pub(crate) stage: Stage,
    pub(crate) deliveries: Option<Arc<Deliveries>>,
}

/// A number that a body's rules have emitted, for the studio's own servers.
pub type ShowEvent = (BodyId, u32);

#[derive(Clone, Debug, Default)]
pub struct Acted {
    pub takings: Takings,
    /// By body.
    pub events: Vec<ShowEvent>,
    /// What the first call that trapped was given.
    pub(crate) trapped: Option<Me>,
}

impl Ruling {
    /// For the tick after the one that has left `show`.
    pub fn after(show: &ShowState, tick_events: &TickEvents) -> Ruling {
        Ruling::ahead(show, 0, tick_events)
    }

    /// For one that comes so many ticks after that, and within the horizon.
    pub fn ahead(show: &ShowState, ticks: usize, tick_events: &TickEvents) -> Ruling {
        let stage = &show.stages[ticks];
        let rules_run = stage.module != Default::default() && !stage.is_halted;
        let deliveries = Deliveries::of(&show.in_transit, tick_events, rules_run);
        Ruling { deliveries: Some(deliveries.into()), ..Ruling::of(show, stage) }
    }

    pub(crate) fn of(show: &ShowState, stage: &Stage) -> Ruling {
        let module = show.modules.iter().find(|module| module.id == stage.module);
        assert!(
            module.is_some() || stage.module == Default::default(),
            "a show keeps every module that it names"
        );
        Ruling { module: module.cloned().unwrap_or_default(), stage: stage.clone(), deliveries: None }
    }

    /// A lane reports it, so that a director whose board is another raises the alarm. None if there is no module.
    pub fn hash(&self) -> Option<u64> {
        (!self.module.is_none()).then(|| hash_of(&self.stage))
    }

    /// For the report of a lot whose bodies have come to this.
    pub fn report(&self, takings: Takings) -> Option<Arc<(u64, Takings)>> {
        Some(Arc::new((self.hash()?, takings)))
    }

    /// Ends the tick of bodies that have acted on `inputs`. Both are sorted. After a failure the bodies are of no tick.
    pub fn act(&self, tick: Tick, bodies: &mut [Body], inputs: &[Input]) -> Result<Acted, HostFault> {
        // A guess goes by the ruling of an earlier tick.
        let deliveries = self.deliveries.as_deref().filter(|it| it.tick == tick);
        deliveries.inspect(|it| it.hand_back(bodies));
        let pass = Pass { tick, inputs, deliveries, sums: [0; SUM_COUNT], acted: Acted::default() };
        if self.module.is_none() {
            bodies.iter_mut().for_each(Body::forget_memo);
            return Ok(pass.acted);
        }
        if self.stage.is_halted {
            return pass.run(None, bodies);
        }
        with_guest(&self.module, |mut guest| {
            guest.iter_mut().for_each(|guest| guest.lay_out(&self.stage.board));
            pass.run(guest, bodies)
        })
    }

    /// The same for a guess. That is made ten times as often, so it halts by itself as soon as these bodies cost too much,
    /// or the machine fails.
    pub fn predict(&mut self, tick: Tick, bodies: &mut [Body], inputs: &[Input]) {
        self.stage.is_halted |=
            !self.act(tick, bodies, inputs).is_ok_and(|it| !is_too_costly(it.takings.usage));
    }
}

/// Of the calls of `body` in one tick.
pub fn is_too_costly(usage: Usage) -> bool {
    usage.fuel / usage.calls.max(SMALLEST_CROWD) > MEAN_BODY_FUEL
}

struct Pass<'a> {
    tick: Tick,
    /// Of the bodies that are still to come.
    inputs: &'a [Input],
    deliveries: Option<&'a Deliveries>,
    sums: [i64; SUM_COUNT],
    acted: Acted,
}

impl Pass<'_> {
    fn run(mut self, mut guest: Option<&mut Guest>, bodies: &mut [Body]) -> Result<Acted, HostFault> {
        for body in bodies {
            let word = self.take_inputs(body.id);
            match guest.as_mut().map_or(Ok(None), |guest| self.call(guest, body, word))? {
                Some(memo) => body.set_memo(memo),
                None => body.keep_memo(),
            }
        }
        self.acted.takings.sums = self.sums.into();
        self.acted.takings.trim();
        Ok(self.acted)
    }

    /// Gives the first word among a body's inputs, or 0.
    #[inline]
    fn take_inputs(&mut self, body: BodyId) -> u16 {
        let mut word = 0;
        while let Some((input, later)) = self.inputs.split_first().filter(|(input, _)| input.body <= body) {
            self.inputs = later;
            if input.body == body {
                self.acted.takings.hash = self.acted.takings.hash.wrapping_add(input.hash());
                word = if word == 0 { input.intent.word() } else { word };
            }
        }
        word
    }

    /// Gives the body's new memo. A call that traps changes nothing.
    #[inline]
    fn call(&mut self, guest: &mut Guest, body: &mut Body, word: u16) -> Result<Option<Memo>, HostFault> {
        self.acted.takings.usage.calls += 1;
        let Ok(fuel) = guest.body(|me| self.describe(body, word, me))? else {
            self.note_trap(body, word);
            return Ok(None);
        };
        let (me, may_emit) = (guest.me(), self.may_emit(body));
        let is_rewarded = self.offer_to(body).is_some();
        let Acted { takings, events, .. } = &mut self.acted;
        takings.rewarded.extend(is_rewarded.then_some(body.id));
        takings.usage.fuel += u64::from(fuel);
        for &[nth, amount] in me.adds.iter().take(me.added as usize) {
            let sum = &mut self.sums[nth as usize % SUM_COUNT];
            *sum = sum.wrapping_add(amount.into());
        }
        if me.event != 0 && may_emit {
            events.push((body.id, me.event));
            takings.usage.events += 1;
            let hash = Digest(body.id.0.into()).then(self.tick, StateSum(me.event.into()));
            takings.hash = takings.hash.wrapping_add(hash.0);
        }
        body.kick(me.kick);
        Ok(Some(Memo { own: me.memo, passes: me.passes as u8, badge: me.badge as u8 }))
    }

    #[cold]
    fn note_trap(&mut self, body: &Body, word: u16) {
        self.acted.takings.usage.add(Usage { traps: 1, fuel: BODY_FUEL.into(), ..Usage::default() });
        let mut me = bytemuck::Zeroable::zeroed();
        self.describe(body, word, &mut me);
        self.acted.trapped.get_or_insert(me);
    }

    #[inline]
    fn offer_to(&self, body: &Body) -> Option<u32> {
        self.deliveries?.reward_of(body.id)
    }

    #[inline]
    fn may_emit(&self, body: &Body) -> bool {
        self.tick.0 % TICKS_PER_SECOND == u64::from(body.id.0) % TICKS_PER_SECOND
    }

    #[inline]
    fn describe(&self, body: &Body, word: u16, me: &mut Me) {
        let Memo { own, passes, badge } = body.memo();
        (me.id, me.tick) = (body.id.0, self.tick.0 as u32);
        me.at = [body.place().x, body.place().y, body.elevation()];
        (me.velocity, me.height) = (body.stride().map(i32::from), body.height());
        (me.pose, me.squeeze) = (body.pose().into(), body.squeeze() as u32);
        (me.intent, me.word) = (u32::from_le_bytes(bytemuck::cast(body.intent())), word.into());
        me.reward = self.offer_to(body).unwrap_or(body.reward());
        me.may_emit = self.may_emit(body).into();
        (me.memo, me.badge, me.passes) = (own, badge.into(), passes.into());
    }
}
