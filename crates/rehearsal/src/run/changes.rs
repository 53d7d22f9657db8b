//! Makes a scenario's changes to its cluster as `quayside change` would. The rehearsal is the supervisor, as `up` is.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use quayside_host::clock::wall_time;
use quayside_operations::change::{Agent, Conductor, Step, Turn, Wish};
use quayside_wire::Time;

use super::Stage;
use crate::manifest::{Manifest, RunFolder, Stop};
use crate::scenario::{Request, Scenario};

const BUILD: &str = "rehearsal";

pub struct Changer {
    agent: Agent,
    made: Receiver<anyhow::Result<Stop>>,
}

impl Changer {
    pub fn if_needed(scenario: &Scenario, stage: &mut Stage, start: Time) -> anyhow::Result<Option<Changer>> {
        if !scenario.changes_the_cluster() {
            return Ok(None);
        }
        let (mut due, plain) = (Vec::new(), Wish::new(&stage.launcher.config.path, BUILD)?);
        for call in &scenario.calls {
            if let Request::Change { shards, replicas, new_authority } = call.request {
                let wish = Wish { shards, replicas, new_authority, ..plain.clone() };
                due.extend(call.times(scenario.duration).map(|at| (start + at, wish.clone())));
            }
        }
        due.sort_by_key(|&(at, _)| at);
        let (tell, made) = mpsc::channel();
        thread::spawn(move || {
            due.into_iter().try_for_each(|(at, wish)| {
                thread::sleep(at.since(wall_time()));
                tell.send(make(wish))
            })
        });
        Ok(Some(Changer { agent: Agent::start(&mut stage.launcher, None, BUILD, false)?, made }))
    }

    /// Waits until it has something to do, or `until`.
    pub fn tend(&mut self, until: Time, stage: &mut Stage, manifest: &mut Manifest) -> anyhow::Result<()> {
        self.agent.rest(until.since(wall_time()));
        if let Turn::Switched(_) = self.agent.tend(&mut stage.launcher)? {
            let events = RunFolder::new(&stage.launcher.home.0).events();
            let new = stage.launcher.config.parts.keys().copied().collect();
            std::mem::replace(&mut stage.ours, new).into_iter().try_for_each(|part| stage.bury(part))?;
            for part in stage.ours.clone() {
                if stage.watch.add(part, &events) {
                    stage.write_sabotage(part, Default::default())?;
                }
                stage.start(part)?;
            }
        }
        for made in self.made.try_iter() {
            match made {
                Ok(stop) => manifest.stops.push(stop),
                Err(error) => manifest.mishaps.push(format!("a change came to no stop: {error:#}")),
            }
        }
        Ok(())
    }
}

fn make(wish: Wish) -> anyhow::Result<Stop> {
    let (conductor, mut halted) = (Conductor::survey(wish)?, None);
    let outcome =
        conductor.conduct(false, &mut |step| halted = halted.or((step == Step::Halting).then(wall_time)));
    let Some(from) = halted else {
        return Err(outcome.err().unwrap_or(anyhow::anyhow!("it changes nothing")));
    };
    let length: Duration = outcome.as_ref().ok().copied().flatten().unwrap_or(wall_time().since(from));
    let given_up = outcome.err().map(|error| format!("{error:#}"));
    Ok(Stop { span: from..from + length, what: conductor.differences().join(", "), given_up })
}
