//! Makes a scenario's calls as an operator would, through the API.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use quayside_server::api::ApiClient;
use quayside_server::api::cues::NewCue;
use quayside_server::api::replies::Record;
use quayside_wire::Time;

use crate::scenario::{Call, Request, Scenario};

pub struct Caller<'a> {
    scenario: &'a Scenario,
    api: ApiClient,
    start: Time,
    /// Each with its index in the scenario. The next is last.
    due: Vec<(Duration, usize)>,
    failures: (Sender<String>, Receiver<String>),
}

impl<'a> Caller<'a> {
    pub fn new(scenario: &'a Scenario, api: ApiClient, start: Time) -> Caller<'a> {
        let times = |(nth, call): (usize, &Call)| call.times(scenario.duration).map(move |at| (at, nth));
        let mut due = Vec::from_iter(scenario.calls.iter().enumerate().flat_map(times));
        due.sort_unstable_by(|a, b| b.cmp(a));
        Caller { scenario, api, start, due, failures: mpsc::channel() }
    }

    /// Makes the calls that are due, and says when the next is. Each has a thread, since one may wait for the log.
    pub fn tend(&mut self, now: Time) -> Time {
        while let Some((at, nth)) = self.due.pop_if(|(at, _)| self.start + *at <= now) {
            let (api, failures, request) =
                (self.api.clone(), self.failures.0.clone(), self.scenario.calls[nth].request.clone());
            thread::spawn(move || {
                if let Err(error) = make(&api, request, nth, at) {
                    _ = failures.send(format!("the call that was due at {at:.1?} failed: {error:#}"));
                }
            });
        }
        self.due.last().map_or(Time::NEVER, |&(at, _)| self.start + at)
    }

    pub fn take_news(&self) -> impl Iterator<Item = String> {
        self.failures.1.try_iter()
    }
}

fn make(api: &ApiClient, request: Request, nth: usize, at: Duration) -> anyhow::Result<()> {
    match request {
        Request::Cue => {
            let (topic, data) = Call::cue(nth, at);
            let cue = serde_json::to_string(&NewCue { topic, data: data.into(), ..NewCue::default() })?;
            api.call::<Record>("POST", "cues", &cue).map(drop)
        }
    }
}
