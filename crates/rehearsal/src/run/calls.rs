//! Makes a scenario's calls as an operator would, through the API.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use quayside_server::api::ApiClient;
use quayside_server::api::cues::NewCue;
use quayside_store::feed::record::Record;
use quayside_wire::{PlayerId, Time};

use crate::bots::id_of_bot;
use crate::scenario::{Call, Request, Scenario};

/// Threads for one call of the scenario, which may ban many.
const MOST_AT_ONCE: usize = 16;
const RETRY_AFTER: Duration = Duration::from_millis(250);
const MOST_RETRIES: usize = 400;

pub struct Caller<'a> {
    scenario: &'a Scenario,
    api: ApiClient,
    start: Time,
    /// Each with its index in the scenario. The next is last.
    due: Vec<(Duration, usize)>,
    /// Those that are still to be made.
    bans: BTreeMap<PlayerId, Duration>,
    failures: (Sender<String>, Receiver<String>),
}

impl<'a> Caller<'a> {
    pub fn new(scenario: &'a Scenario, api: ApiClient, start: Time) -> Caller<'a> {
        let times = |(nth, call): (usize, &Call)| call.times(scenario.duration).map(move |at| (at, nth));
        let mut due = Vec::from_iter(scenario.calls.iter().enumerate().flat_map(times));
        due.sort_unstable_by(|a, b| b.cmp(a));
        Caller { scenario, api, start, due, bans: scenario.bans(), failures: mpsc::channel() }
    }

    /// Makes the calls that are due, and says when the next is. Each has a thread, since one may wait for the log.
    pub fn tend(&mut self, now: Time) -> Time {
        while let Some((at, nth)) = self.due.pop_if(|(at, _)| self.start + *at <= now) {
            let requests = match self.scenario.calls[nth].request {
                Request::Cue => vec![cue(nth, at)],
                Request::Given { ref topic, ref data } => vec![moment(topic, data)],
                Request::Change { .. } => continue,
                Request::Ban { .. } => {
                    Vec::from_iter(self.bans.extract_if(.., |_, due| *due == at).map(|(it, _)| ban(it)))
                }
            };
            for share in requests.chunks(requests.len().div_ceil(MOST_AT_ONCE).max(1)) {
                let (api, failures, share) = (self.api.clone(), self.failures.0.clone(), share.to_vec());
                thread::spawn(move || {
                    for error in share.iter().filter_map(|request| make(&api, request).err()) {
                        _ = failures.send(format!("a call that was due at {at:.1?} failed: {error:#}"));
                    }
                });
            }
        }
        self.due.last().map_or(Time::NEVER, |&(at, _)| self.start + at)
    }

    pub fn take_news(&self) -> impl Iterator<Item = String> {
        self.failures.1.try_iter()
    }
}

/// A method, a path and a body.
type ApiRequest = (&'static str, String, String);

fn cue(nth: usize, at: Duration) -> ApiRequest {
    let (topic, data) = Call::cue(nth, at);
    let cue = serde_json::to_string(&NewCue { topic, data: data.into(), ..NewCue::default() });
    ("POST", "cues".into(), cue.expect("it is plain data"))
}

fn moment(topic: &str, data: &str) -> ApiRequest {
    let cue = NewCue { topic: topic.into(), data: data.into(), tick: None, for_s: Some(0.0) };
    ("POST", "cues".into(), serde_json::to_string(&cue).expect("it is plain data"))
}

fn ban(player: PlayerId) -> ApiRequest {
    ("PUT", format!("bans/{}", id_of_bot(player).0), String::new())
}

/// A ban is no less wanted for being late, so an operator would try until the venue is back.
fn make(api: &ApiClient, (method, path, body): &ApiRequest) -> anyhow::Result<Record> {
    let mut retries = if *method == "PUT" { 0..MOST_RETRIES } else { 0..0 };
    loop {
        match api.call(method, path, body) {
            Err(_) if retries.next().is_some() => thread::sleep(RETRY_AFTER),
            outcome => return outcome,
        }
    }
}
