//! Stops that an operator has asked for.

use quayside_host::clock::wall_time;
use quayside_operations::change::{Account, Outcome, has_unfinished_draft, last_change};
use quayside_server::Operator;

use super::Survey;

const HALTED: &str = "the log is halted for a change that the operator asked for. If that lasts, start the machines of the control replicas";
const STALE: &str = "a `change` from this folder has not ended. If it was killed, this file may be stale: run `quayside change` with it again";

impl Survey {
    /// A change comes first among the problems that it may be the cause of.
    pub(super) fn with_last_change(mut self, operator: &Operator) -> Survey {
        self.last_change = last_change(&operator.config, &operator.token);
        if self.last_change.as_ref().is_some_and(|it| it.outcome.is_none() && it.stopped_at.is_some()) {
            self.problems.insert(0, HALTED.into());
        } else if !self.problems.is_empty() && has_unfinished_draft(&operator.config.path) {
            self.problems.insert(0, STALE.into());
        }
        self
    }
}

pub fn describe(Account { what, outcome, stopped_at, stop_ms, is_measured }: &Account) -> String {
    let Some(ago) = stopped_at.map(|at| wall_time().since(at).as_secs()) else {
        return format!("CHANGING, as the operator asked: {what}");
    };
    let length =
        format!("{}{:.2} s", if *is_measured { "" } else { "over " }, stop_ms.unwrap_or(0) as f64 / 1e3);
    let course = match outcome {
        None => "ticks stand still".to_owned(),
        Some(Outcome::Go) => format!("ticks stood still for {length}"),
        Some(Outcome::Back) => format!("ticks stood still for {length}, and the change was given up"),
    };
    format!("STOP that the operator asked for, {ago} s ago: {course} ({what})")
}
