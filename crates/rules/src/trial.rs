//! Tries a module before it is logged, and says where one has trapped.

use std::fmt;

use quayside_cluster::protocol::show::{Module, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::{Events, MemberHash, TICKS_PER_SECOND, World, metres, scenes};
use wasmparser::{KnownCustom, Name, Parser, Payload};

use crate::abi::MEAN_BODY_FUEL;
use crate::bodies::is_too_costly;
use crate::guest::Guest;
use crate::seal::{Unfit, strip};
use crate::{LEAD_TICKS, WholeShow};

const TRIAL_BODIES: usize = 200;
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

/// What to log for a `.wasm` file, if it can be sealed and gets a small riot through two seconds.
pub fn admit(wasm: &[u8]) -> Result<Module, Unfit> {
    let module = Module::new(strip(wasm)?.into());
    Guest::for_explaining(&module.code)?;
    let (mut scene, mut show) = (scenes::riot(TRIAL_BODIES, 1), WholeShow::default());
    let mut world = World::restore(scene.tick, Default::default(), scene.venue.clone(), scene.bodies.clone());
    let member_hashes = vec![MemberHash::of(scene.bodies.iter().map(|body| body.id))];
    let mut tick_events =
        TickEvents { modules: vec![module.clone()], member_hashes, ..TickEvents::default() };
    for _ in 0..LEAD_TICKS + TRIAL_TICKS {
        scene.step();
        tick_events.tick = scene.tick;
        show.act(world.advance(), Events { inputs: scene.inputs(), ..Events::default() }, &tick_events);
        tick_events.modules.clear();
        if let Some(trap) = explain(&show, wasm) {
            return Err(Unfit::Traps(trap));
        }
        let usage @ Usage { calls, fuel, .. } = show.takings().usage;
        if is_too_costly(usage) {
            return Err(Unfit::TooSlow { found: fuel / calls, most: MEAN_BODY_FUEL });
        }
    }
    Ok(module)
}

/// Makes the first call that trapped in the last tick again, to see where. Functions' names are taken from `wasm`.
pub fn explain(show: &WholeShow, wasm: &[u8]) -> Option<Trap> {
    let (mut guest, call, outcome);
    if let Some((me, ruling)) = show.acted.trapped.zip(show.ruling.as_ref()) {
        guest = Guest::for_explaining(&ruling.module.code).ok()?;
        guest.lay_out(&ruling.stage.board);
        outcome = guest.body(|theirs| *theirs = me);
        let [x, y, _] = me.at.map(metres);
        call = format!(
            "`body` (tick {}, body {} at {x:.1}, {y:.1} with memo {} and word {})",
            me.tick, me.id, me.memo, me.word
        );
    } else {
        let trapped = show.followed.trapped.as_ref()?;
        guest = Guest::for_explaining(&trapped.ruling.module.code).ok()?;
        (outcome, call) = (trapped.make(&mut guest), format!("`show` (tick {})", trapped.turn.tick));
    }
    let (why, functions) = guest.diagnose(&outcome.err()?);
    let name = |index| name_of(wasm, index).unwrap_or_else(|| format!("function {index}"));
    Some(Trap { call, why, functions: functions.into_iter().map(name).collect() })
}

fn name_of(wasm: &[u8], function: u32) -> Option<String> {
    let sections = Parser::new(0).parse_all(wasm).map_while(Result::ok).filter_map(|payload| {
        let Payload::CustomSection(section) = payload else { return None };
        let KnownCustom::Name(names) = section.as_known() else { return None };
        Some(names.map_while(Result::ok))
    });
    sections.flatten().find_map(|names| {
        let Name::Function(names) = names else { return None };
        let naming = names.into_iter().map_while(Result::ok).find(|naming| naming.index == function)?;
        Some(format!("`{}`", naming.name.escape_debug()))
    })
}
