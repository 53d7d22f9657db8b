//! A scenario file: who comes to the show, what they do, over what connections, and what breaks.
//! `docs/scenarios.md` describes the format. All times count from the start of the script.

mod call;
mod crowd;
mod cue;
mod fault;
mod reader;
mod rules;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::time::Duration;

use quayside_host::conditions::Conditions;
use quayside_wire::PlayerId;
use quayside_world::Venue;

pub use call::{Call, Request};
pub use crowd::{Crowd, Link, MAX_INPUTS_PER_S};
pub use cue::{Abuse, Action, Cue, Deed, Line, Movement, Stream, Way};
pub use fault::{Fault, Harm, Pick, Target, Thread};
pub use reader::ScenarioError;
use reader::{Field, Result, Source};

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub name: String,
    /// The same seed gives the same script.
    pub seed: u64,
    pub duration: Duration,
    /// Latency figures start here. Safety checks cover the whole run.
    pub warmup: Duration,
    // Gains a fair verdict on a load that is meant to be too much. Off, or a slow cluster could pass by
    // declaring overload. Turn it on only for such a load. No gain was measured. See
    // journal/declaring-overload.md.
    /// It is meant to be more than the cluster can carry, so declared overload excuses slow provisional state.
    pub overloads: bool,
    // Gains proof that an overload came and went. Off, because any run without one would fail. Turn it on for
    // a scenario that tests P9. No gain was measured. See journal/declaring-overload.md.
    /// The run fails unless it shows all of P9, from the start of an overload to the recovery.
    pub shows_overload: bool,
    /// The venue refuses joins past this many bodies.
    pub capacity: Option<u32>,
    /// As in the cluster's file.
    pub bodies_per_node: Option<std::num::NonZeroU16>,
    // Gains a measure of what a broadcast costs a show. Off, because the cost of a player is given without one. Turn it on
    // to rehearse a show that will have one. See journal/a-broadcast-of-files.md.
    /// The archives write a broadcast beside the cluster's file.
    pub broadcast: bool,
    pub venue: Venue,
    /// The binary glTF that shows an imported venue.
    pub scenery: Option<Vec<u8>>,
    /// The show's own: a `.wasm` file, which is loaded just before the script starts.
    pub rules: Option<Vec<u8>>,
    /// They hold from the opening to the end, and excuse nothing.
    pub conditions: Conditions,
    pub crowds: Vec<Crowd>,
    pub calls: Vec<Call>,
    pub faults: Vec<Fault>,
}

impl Scenario {
    /// `zones` are those of the machines that are to play it.
    pub fn check_zones(&self, zones: &[String]) -> std::result::Result<(), quayside_host::Misuse> {
        if zones.is_empty() && self.faults.iter().any(|fault| fault.target == Target::Zone) {
            return Err(quayside_host::misuse!("a fault of {} strikes a zone; add --zones", self.name));
        }
        Ok(())
    }

    pub fn load(path: &Path) -> Result<Scenario> {
        let text = quayside_host::typed::text(path)
            .map_err(|cause| ScenarioError::Unreadable { file: path.to_owned(), cause })?;
        Scenario::parse(path, &text)
    }

    /// The text of a scenario that can be kept in another folder: with any venue or rules that it names written into it.
    pub fn standalone(path: &Path) -> anyhow::Result<String> {
        let text = quayside_host::typed::text(path)?;
        let mut top: toml::Table = text.parse()?;
        let names_a_venue = top.get("venue").is_some_and(|venue| venue.get("file").is_some());
        if !names_a_venue && !top.contains_key("rules") {
            return Ok(text);
        }
        let scenario = Scenario::parse(path, &text)?;
        if names_a_venue {
            top.insert("venue".into(), toml::Value::try_from(scenario.venue.as_written())?);
        }
        if let Some(wasm) = &scenario.rules {
            let refusal = |why| quayside_host::misuse!("the module that {} names {why}", path.display());
            quayside_rules::admit(wasm).map_err(refusal)?;
            top.insert("rules".into(), rules::inline(wasm));
        }
        Ok(top.to_string())
    }

    /// `file` is for error messages, for finding a venue's file, and for the name if the text gives none.
    pub fn parse(file: &Path, text: &str) -> Result<Scenario> {
        let source = Source::parse(file, text)?;
        let top = source.top();
        top.allow(&[
            "name",
            "seed",
            "duration_s",
            "warmup_s",
            "overloads",
            "shows_overload",
            "capacity",
            "bodies_per_node",
            "broadcast",
            "venue",
            "rules",
            "conditions",
            "crowd",
            "call",
            "fault",
        ])?;

        let duration = top.need("duration_s")?.some_seconds()?;
        let (venue, scenery) = top
            .read("venue", Field::venue)?
            .map_or_else(|| (Venue::plaza(), None), |it| (it.venue, it.scenery));
        let stem = || file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let crowds = top.each("crowd", |crowd| Crowd::read(crowd, &venue, duration))?;
        Ok(Scenario {
            name: top.read("name", Field::text)?.map_or_else(stem, str::to_owned),
            seed: top.read("seed", |seed| seed.whole(0..=u64::MAX))?.unwrap_or(0),
            duration,
            warmup: top.read("warmup_s", |warmup| warmup.seconds_before(duration))?.unwrap_or_default(),
            overloads: top.read("overloads", Field::flag)?.unwrap_or(false),
            shows_overload: top.read("shows_overload", Field::flag)?.unwrap_or(false),
            capacity: top.read("capacity", |capacity| capacity.whole(0..=u32::MAX))?,
            bodies_per_node: top
                .read("bodies_per_node", |it| it.whole(1..=u16::MAX))?
                .and_then(std::num::NonZero::new),
            rules: top.read("rules", rules::read)?,
            broadcast: top.read("broadcast", Field::flag)?.unwrap_or(false),
            conditions: top.read("conditions", read_conditions)?.unwrap_or_default(),
            calls: top.each("call", |call| Call::read(call, &crowds, duration))?,
            faults: top.each("fault", |fault| Fault::read(fault, duration))?,
            crowds,
            venue,
            scenery,
        })
    }

    /// Players are numbered from 1, crowd after crowd.
    pub fn crowd_of(&self, player: PlayerId) -> Option<&Crowd> {
        let mut last = 0;
        self.crowds.iter().find(|crowd| {
            last += u64::from(crowd.count);
            player.0 <= last
        })
    }

    /// How many players want to come.
    pub fn players(&self) -> u32 {
        self.crowds.iter().map(|crowd| crowd.count).sum()
    }
}

fn read_conditions(field: Field) -> Result<Conditions> {
    let table = field.table()?;
    table.allow(&["between_machines_ms", "sync_ms"])?;
    let sync = table.read("sync_ms", |sync| sync.interval(0.001))?;
    Ok(Conditions {
        between_machines: table.read("between_machines_ms", Field::millis)?.unwrap_or_default(),
        sync: sync.map(|range| range.into_inner().into()).unwrap_or_default(),
    })
}
