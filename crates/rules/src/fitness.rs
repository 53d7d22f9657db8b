//! Whether a part's machine can run the show's rules. A part whose machine cannot must report no result.

use std::time::Duration;

use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::show::Module;
use quayside_cluster::{Event, Outbox};
use quayside_wire::Time;
use quayside_world::Tick;

use crate::guest::{HostFault, probe};

const REVIEW_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Fitness {
    /// The module that it could not run, and a tick that needed it.
    failed: Option<(Module, Tick)>,
    next_review: Time,
}

impl Fitness {
    pub fn is_fit(&self) -> bool {
        self.failed.is_none()
    }

    pub fn fail<Job>(&mut self, tick: Tick, fault: HostFault, out: &mut Outbox<Job>) {
        let why = fault.to_string();
        if self.failed.replace((fault.module, tick)).is_none() {
            out.note(Event::CannotRunRules(Some(why)));
        }
    }

    /// Tries the kept checkpoint's modules before a tick needs them, and one that has failed until it runs or is needed
    /// no more. It never waits for the compiler.
    pub fn review<Job>(&mut self, now: Time, kept: &Checkpoint, out: &mut Outbox<Job>) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        let modules = kept.show.as_ref().map_or(&[][..], |show| &show.modules);
        let is_over = |(module, tick): &mut (Module, Tick)| {
            let is_needed = kept.tick < *tick || modules.contains(module);
            !is_needed || matches!(probe(module), Some(Ok(())))
        };
        if self.failed.take_if(is_over).is_some() {
            out.note(Event::CannotRunRules(None));
        }
        if self.is_fit()
            && let Some(fault) = modules.iter().find_map(|module| probe(module)?.err())
        {
            self.fail(kept.tick, fault, out);
        }
    }
}
