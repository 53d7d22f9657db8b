//! What the command sees of the parts themselves.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_wire::TICK;
use quayside_world::Tick;

use super::PATIENCE;
use crate::change::plan::Plan;
use crate::monitor::Monitors;
use crate::monitor::access::viewer_token;
use crate::operator::is_not_done;
use crate::{Config, Operator};

pub fn until<T>(patience: Duration, mut found: impl FnMut() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    loop {
        match found() {
            None if began.elapsed() < patience => thread::sleep(TICK / 2),
            found => return found,
        }
    }
}

/// The directors' statuses, which may be another build's.
pub struct Directors {
    monitors: Monitors,
    token: String,
    /// The one that last answered comes first.
    order: Vec<Address>,
}

impl Directors {
    pub fn of(config: &Config, operator_token: &str) -> anyhow::Result<Directors> {
        let order = config.layout.directors().collect();
        Ok(Directors { monitors: Monitors::new(config)?, token: viewer_token(operator_token), order })
    }

    /// One of the ticks in a status.
    pub fn tell(&mut self, field: &str) -> Option<Tick> {
        let status = self.monitors.ask(self.order[0], &self.token, "GET /status").ok();
        let tick =
            status.and_then(|it| serde_json::from_slice::<serde_json::Value>(&it).ok()?[field].as_u64());
        self.order.rotate_left(tick.is_none().into());
        tick.map(Tick)
    }

    /// Waits until that tick has passed `least`, or else whatever it is now.
    pub fn see_pass(&mut self, field: &str, mut least: Option<Tick>, patience: Duration) -> bool {
        until(patience, || self.tell(field).filter(|&tick| tick > *least.get_or_insert(tick))).is_some()
    }
}

/// For a change with no switch, once every machine has the new file: waits for the new parts, and restarts the altered ones in turn.
pub fn roll(plan: &Plan, mut tell: impl FnMut(Address)) -> anyhow::Result<()> {
    let after = Operator::new(plan.new.clone())?;
    let awaited = |part: Address| {
        let is_back = || after.status(part).ok().filter(|it| it.ready && !it.going && it.cut_off.is_none());
        until(PATIENCE, is_back)
            .map(drop)
            .with_context(|| format!("{part} has not become ready; read its log"))
    };
    plan.newcomers().filter(|part| plan.new.parts[part].monitor.is_some()).try_for_each(awaited)?;
    for (part, config) in plan.restarts_in_turn() {
        tell(part);
        // A peer that has just started, or is busy, may not be able to take over for a moment. A refusal has changed nothing.
        let (operator, mut outcome) = (Operator::new(config)?, Ok(()));
        until(PATIENCE, || {
            outcome = operator.restart(part);
            (!outcome.as_ref().is_err_and(is_not_done)).then_some(())
        });
        outcome.and_then(|()| awaited(part))?;
    }
    Ok(())
}
