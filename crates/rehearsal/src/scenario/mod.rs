//! A scenario file: who comes to the show, what they do, over what connections, and what breaks.
//! `docs/scenarios.md` describes the format. All times count from the start of the script.

mod call;
mod crowd;
mod cue;
mod fault;
mod reader;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::time::Duration;

use quayside_world::Venue;

pub use call::{Call, Request};
pub use crowd::{Crowd, Link, MAX_INPUTS_PER_S};
pub use cue::{Abuse, Action, Cue, Deed, Line, Movement, Way};
pub use fault::{Fault, Harm, Pick, Target};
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
    pub venue: Venue,
    pub crowds: Vec<Crowd>,
    pub calls: Vec<Call>,
    pub faults: Vec<Fault>,
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Scenario> {
        let text = std::fs::read_to_string(path)
            .map_err(|cause| ScenarioError::Unreadable { file: path.to_owned(), cause })?;
        Scenario::parse(path, &text)
    }

    /// The text of a scenario that can be kept in another folder: with any venue that it names written into it.
    pub fn standalone(path: &Path) -> anyhow::Result<String> {
        let text = std::fs::read_to_string(path)?;
        let mut top: toml::Table = text.parse()?;
        if top.get("venue").is_none_or(|venue| venue.get("file").is_none()) {
            return Ok(text);
        }
        top.insert("venue".into(), toml::Value::try_from(Scenario::parse(path, &text)?.venue.as_written())?);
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
            "venue",
            "crowd",
            "call",
            "fault",
        ])?;

        let duration = top.need("duration_s")?.some_seconds()?;
        let venue = top.read("venue", Field::venue)?.unwrap_or_else(Venue::plaza);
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
            calls: top.each("call", |call| Call::read(call, &crowds, duration))?,
            faults: top.each("fault", |fault| Fault::read(fault, duration))?,
            crowds,
            venue,
        })
    }

    /// How many players want to come.
    pub fn players(&self) -> u32 {
        self.crowds.iter().map(|crowd| crowd.count).sum()
    }
}
