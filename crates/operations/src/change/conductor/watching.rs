//! What the command sees of the parts themselves.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::keys::access::viewer_token;
use quayside_server::Operator;
use quayside_server::ask::Monitors;
use quayside_server::monitor::Status;
use quayside_server::operator::is_not_done;
use quayside_wire::TICK;
use quayside_world::Tick;
use serde_json::Value;

use super::PATIENCE;
use crate::change::orders::SILENCE;
use crate::change::plan::Plan;

pub fn until<T>(patience: Duration, mut found: impl FnMut() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    loop {
        match found() {
            None if began.elapsed() < patience => thread::sleep(TICK / 2),
            found => return found,
        }
    }
}

/// The directors' statuses, which may be another build's. Each is asked apart, so that one which hangs holds nothing up.
pub struct Directors {
    /// What each last said, or null. None until it has been asked. Its thread ends once this has gone.
    statuses: Vec<Arc<Mutex<Option<Value>>>>,
}

impl Directors {
    pub fn of(config: &Config, operator_token: &str) -> anyhow::Result<Directors> {
        let (monitors, token) = (Arc::new(Monitors::new(config)?), viewer_token(operator_token));
        Ok(Directors::asked_by(config.layout.directors().map(|director| {
            let (monitors, token) = (monitors.clone(), token.clone());
            move || serde_json::from_slice(&monitors.ask(director, &token, "GET /status").ok()?).ok()
        })))
    }

    /// Returns once most have been asked, so that the first word is not only that of one which is cut off.
    fn asked_by(askers: impl Iterator<Item = impl FnMut() -> Option<Value> + Send + 'static>) -> Directors {
        let statuses = Vec::from_iter(askers.map(|mut ask| {
            let status = Arc::new(Mutex::new(None));
            let wanted = Arc::downgrade(&status);
            thread::spawn(move || {
                while let Some(status) = wanted.upgrade() {
                    let said = ask().unwrap_or_default();
                    *status.lock().expect("no holder panics") = Some(said);
                    thread::sleep(TICK / 2);
                }
            });
            status
        }));
        let asked = || statuses.iter().filter(|it| it.lock().expect("no holder panics").is_some()).count();
        until(PATIENCE, || (2 * asked() > statuses.len()).then_some(()));
        Directors { statuses }
    }

    /// One of the ticks in a status: the latest, as a director that is cut off goes on telling of an old one.
    pub fn tell(&self, field: &str) -> Option<Tick> {
        let tick = |status: &Arc<Mutex<Option<Value>>>| {
            status.lock().expect("no holder panics").as_ref()?[field].as_u64()
        };
        self.statuses.iter().filter_map(tick).max().map(Tick)
    }

    /// Waits until that tick has passed `least`, or else whatever it is now.
    pub fn see_pass(&self, field: &str, mut least: Option<Tick>, patience: Duration) -> bool {
        until(patience, || self.tell(field).filter(|&tick| tick > *least.get_or_insert(tick))).is_some()
    }
}

/// `old` is the file of the cluster that runs. A part that has just started, or is busy, is given a moment to say that it works.
pub fn check_others_take_over(plan: &Plan, old: Config) -> anyhow::Result<()> {
    if plan.switches {
        return Ok(());
    }
    let (operator, mut outcome) = (Operator::new(old)?, Ok(()));
    let works = |part: Address| {
        let is_well = |it: Status| it.ready && !it.going || matches!(part, Address::Archive(_)) && it.healthy;
        plan.old.parts[&part].monitor.is_none() || operator.status(part).is_ok_and(is_well)
    };
    until(5 * SILENCE, || {
        outcome = plan.check_others_take_over(works);
        outcome.is_ok().then_some(())
    });
    Ok(outcome?)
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_director_that_is_cut_off_hides_no_progress() {
        let directors = Directors::asked_by([0, 1, 1].into_iter().map(|step| {
            let mut tick = 100 + 100 * step;
            move || {
                tick += step;
                Some(json!({ "archived_tick": tick }))
            }
        }));
        assert!(directors.tell("archived_tick") > Some(Tick(200)));
        assert!(directors.see_pass("archived_tick", None, PATIENCE));
    }
}
