//! Reads the changes to the doors and the barriers from the log's record of calls, which has each one with its tick,
//! whether or not a console was looking.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use quayside_cluster::protocol::calls::{Action, CHANGE_THE_VENUE};
use quayside_server::Operator;
use quayside_store::feed::record::Record;
use quayside_world::Tick;

use super::Pace;
use crate::console::board::REBUILT;
use crate::console::chronicle::Chronicle;

const CALLS_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Changes {
    asked: Pace,
    /// On a thread, as the board must not wait for a log that is away.
    asking: Option<JoinHandle<anyhow::Result<Vec<Record>>>>,
}

impl Changes {
    /// For when one is known to have happened.
    pub fn hurry(&mut self) {
        self.asked = Pace::default();
    }

    pub fn follow(&mut self, operator: &Operator, chronicle: &mut Chronicle) {
        if let Some(asking) = self.asking.take_if(|it| it.is_finished())
            && let Ok(calls) = asking.join().expect("asking does not panic")
            && let Some(oldest) = calls.last()
        {
            chronicle.report_logged(Tick(oldest.tick), calls.iter().filter_map(news).collect());
        }
        if self.asking.is_none() && self.asked.is_due(CALLS_EVERY) {
            let api = operator.api.clone();
            self.asking = thread::Builder::new().spawn(move || api.call("GET", "calls", "")).ok();
        }
    }
}

fn news(call: &Record) -> Option<(Tick, String)> {
    let doors = |closed| Action::Doors { closed }.to_string();
    let words = match call.action.as_str() {
        _ if call.refused.is_some() => return None,
        CHANGE_THE_VENUE => REBUILT,
        action if action == doors(true) => "The doors are closed",
        action if action == doors(false) => "The doors are open",
        _ => return None,
    };
    Some((Tick(call.tick), words.into()))
}
