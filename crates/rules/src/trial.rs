//! Tries a module before it is logged, and says where one has trapped.

use std::fmt;

use quayside_cluster::protocol::show::{MAX_MODULE_BYTES, Module, RULES_TOPICS, ShowState, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::Cue;
use quayside_world::{Events, MemberHash, TICKS_PER_SECOND, World, metres, scenes};

use crate::abi::{MEAN_BODY_FUEL, SUM_COUNT, Turn};
use crate::bodies::{Ruling, is_too_costly};
use crate::guest::{Guest, HostFault};
use crate::outline::Outline;
use crate::seal::{Unfit, at_most, seal, strip};
use crate::show::{Followed, ShowCall, call_show};
use crate::{LEAD_TICKS, WholeShow};

const TRIAL_BODIES: usize = 200;
const CROWDS_TRIED: [u32; 4] = [1, 12, 1000, 40_000];
const TRIAL_TICKS: u64 = 2 * TICKS_PER_SECOND;

/// One call that has trapped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trap {
    /// Which call it was.
    pub call: String,
    pub why: &'static str,
    /// Innermost first.
    pub functions: Vec<String>,
}

impl fmt::Display for Trap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}, in {}", self.call, self.why, self.functions.join(", called by "))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotAdmitted {
    #[error("is refused: {0}")]
    Unfit(#[from] Unfit),
    /// It says nothing of the module.
    #[error("could not be tried: {0}")]
    Host(#[from] HostFault),
}

/// What to log for a `.wasm` file, if it can be sealed and gets a small riot through two seconds.
pub fn admit(wasm: &[u8]) -> Result<Module, NotAdmitted> {
    let module = Module::new(strip(wasm)?.into());
    at_most("bytes of code and constants", module.code.len(), MAX_MODULE_BYTES)?;
    let outline = Outline::of(&module.code, wasm);
    seal(&module.code, &outline)?;
    outline.vet()?;
    let (mut scene, mut show) = (scenes::riot(TRIAL_BODIES, 1), WholeShow::default());
    let mut world = World::restore(scene.tick, Default::default(), scene.venue.clone(), scene.bodies.clone());
    let member_hashes = vec![MemberHash::of(scene.bodies.iter().map(|body| body.id))];
    let mut tick_events =
        TickEvents { modules: vec![module.clone()], member_hashes, ..TickEvents::default() };
    for _ in 0..LEAD_TICKS + TRIAL_TICKS {
        scene.step();
        tick_events.tick = scene.tick;
        show.act(world.advance(), Events { inputs: scene.inputs(), ..Events::default() }, &tick_events)?;
        tick_events.modules.clear();
        if let Some(trap) = explain(&show, wasm)? {
            return Err(Unfit::Traps(trap).into());
        }
        let usage @ Usage { calls, fuel, .. } = show.takings().usage;
        if is_too_costly(usage) {
            return Err(Unfit::TooSlow { found: fuel / calls, most: MEAN_BODY_FUEL }.into());
        }
    }
    Ok(module)
}

/// How `show` would trap on a cue that is given after the `logged` ones, if it starts from this state. The sums of its
/// tick cannot be known, so it must trap both on sums of 0 and on sums of 1. If the number of `bodies` is not known either, it
/// must trap on crowds of every size that is tried.
pub fn try_cue(
    state: &ShowState,
    logged: &[Cue],
    cue: &Cue,
    bodies: Option<u32>,
) -> Result<Option<Trap>, HostFault> {
    let newer =
        logged.iter().filter(|it| it.number > state.last_cue && it.says.topic.starts_with(RULES_TOPICS));
    let mut earlier =
        Vec::from_iter(state.cues.iter().chain(newer).filter(|it| it.says.tick <= cue.says.tick));
    earlier.sort_by_key(|it| it.says.tick);
    let mut tried = WholeShow::default();
    let crowds = bodies.map_or(CROWDS_TRIED.to_vec(), |bodies| vec![bodies]);
    for (bodies, sum) in crowds.into_iter().flat_map(|bodies| [(bodies, 1), (bodies, 0)]) {
        let (mut stage, mut followed) = (state.latest().clone(), Followed::default());
        for cue in [None].into_iter().chain(earlier.iter().copied().chain([cue]).map(Some)) {
            let (tick, is_first) = (cue.map_or(0, |it| it.says.tick.0 as u32), (!stage.has_begun).into());
            let turn = Turn { tick, bodies, is_first, ..bytemuck::Zeroable::zeroed() };
            let call = ShowCall {
                ruling: Ruling::of(state, &stage),
                turn,
                sums: vec![sum; SUM_COUNT],
                cue: cue.cloned(),
            };
            followed.trapped = None;
            call_show(&call, &mut stage, &mut followed)?;
        }
        if followed.trapped.is_none() {
            return Ok(None);
        }
        tried.followed = followed;
    }
    explain(&tried, &[])
}

/// Makes the first call that trapped in the last tick again, to see where. Functions' names are taken from `wasm`.
pub fn explain(show: &WholeShow, wasm: &[u8]) -> Result<Option<Trap>, HostFault> {
    let body_call = show.acted.trapped.zip(show.ruling.as_ref());
    let show_call = show.followed.trapped.as_ref();
    let Some(Ruling { module, stage, .. }) = body_call.map(|it| it.1).or(show_call.map(|it| &it.ruling))
    else {
        return Ok(None);
    };
    let outline = Outline::of(&module.code, wasm);
    let Ok(sealed) = seal(&module.code, &outline) else { return Ok(None) };
    let mut guest = Guest::for_explaining(module, &sealed)?;
    let (outcome, call) = match (body_call, show_call) {
        (Some((me, _)), _) => {
            guest.lay_out(&stage.board);
            let [x, y, _] = me.at.map(metres);
            let call = format!(
                "`body` (tick {}, body {} at {x:.1}, {y:.1} with memo {} and word {})",
                me.tick, me.id, me.memo, me.word
            );
            (guest.body(|theirs| *theirs = me)?, call)
        }
        (None, Some(trapped)) => (trapped.make(&mut guest)?, format!("`show` (tick {})", trapped.turn.tick)),
        (None, None) => return Ok(None),
    };
    Ok(outcome.err().map(|error| {
        let (why, functions) = guest.diagnose(&error);
        Trap { call, why, functions: functions.into_iter().map(|it| outline.name(it)).collect() }
    }))
}
