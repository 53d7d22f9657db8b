//! The console of a running cluster. It asks the parts only while a page is open, and no more often for
//! many pages than for one.

mod callers;
mod changes;
mod crowd;
mod elevations;
mod watch;

use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_host::{Config, Misuse, misuse};
use quayside_server::operator::Rebuild;
use quayside_server::{Operator, api};
use serde::Deserialize;

use self::callers::{check_steward, forward, is_operator};
use self::crowd::Crowd;
use self::watch::Watch;
use super::{BOARD, CALL, ELEVATIONS, OVERVIEW, bytes, failure};
use crate::site::{Reply, Request, Route};

/// Each a little under the page's own pace, so that one page is never given the same thing twice.
const PARTS_EVERY: Duration = Duration::from_millis(900);
const SURVEYS_EVERY: Duration = Duration::from_millis(150);

pub struct Live {
    operator: Mutex<Arc<Operator>>,
    /// To whoever started the parts, if they may be killed.
    kills: Option<SyncSender<Address>>,
    watch: Mutex<Watch>,
    crowd: Mutex<Crowd>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Call {
    Drain(String),
    Restart(String),
    Kill(String),
    Closed(bool),
    Rebuild(Rebuild),
}

#[derive(Default)]
pub struct Pace(Option<Instant>);

impl Pace {
    fn is_due(&mut self, every: Duration) -> bool {
        self.0.take_if(|last| last.elapsed() >= every);
        self.0.is_none() && self.0.replace(Instant::now()).is_none()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Live {
    pub fn new(operator: Operator, kills: Option<SyncSender<Address>>) -> Live {
        Live {
            operator: Mutex::new(operator.into()),
            kills,
            watch: Mutex::default(),
            crowd: Mutex::default(),
        }
    }

    fn operator(&self) -> Arc<Operator> {
        lock(&self.operator).clone()
    }

    fn board(&self) -> anyhow::Result<Reply> {
        let mut watch = lock(&self.watch);
        if watch.asked.is_due(PARTS_EVERY) {
            // Nodes and gates are added to the file during a show.
            if let Ok(operator) = Config::load(&self.operator().config.path).map(Operator::new) {
                *lock(&self.operator) = operator?.into();
            }
            watch.look(&self.operator());
        }
        Ok(Reply::json(&watch.board(&self.operator().config, self.kills.is_some())))
    }

    fn overview(&self, with_pressure: bool) -> Reply {
        let (operator, mut crowd) = (self.operator(), lock(&self.crowd));
        if crowd.surveyed.is_due(SURVEYS_EVERY) {
            crowd.survey(&operator);
        }
        if with_pressure {
            crowd.press(&operator);
        }
        bytes(crowd.overview.encode(false))
    }

    fn elevations(&self, request: &Request) -> anyhow::Result<Reply> {
        let fell_from = request.parameter("from").and_then(|it| it.parse().ok()).map(quayside_world::units);
        let operator = self.operator();
        let venue = operator.venue()?.0.on(&operator.config.venue.terrain);
        Ok(Reply::json(&lock(&self.crowd).elevations(&operator, &venue, fell_from)))
    }

    fn call(&self, request: &Request) -> anyhow::Result<Reply> {
        let operator = self.operator();
        let as_made = Operator { api: operator.api.as_of(request.made()), ..Operator::clone(&operator) };
        let part = |name: String| name.parse().map_err(Misuse);
        let mut words = None;
        match serde_json::from_slice(&request.body).map_err(|error| misuse!("that is no call: {error}"))? {
            Call::Drain(name) => operator.drain(part(name)?)?,
            Call::Restart(name) => operator.restart(part(name)?)?,
            Call::Kill(name) => {
                let kills = self.kills.as_ref().context(misuse!("only the demo's console can kill"))?;
                let victim = part(name)?;
                operator.config.post(victim)?;
                kills.try_send(victim)?;
            }
            Call::Closed(closed) => words = Some(as_made.set_doors(closed)?),
            // A new block undoes nothing, however late it comes.
            Call::Rebuild(change @ Rebuild::Add { .. }) => operator.rebuild(&change)?,
            Call::Rebuild(change) => as_made.rebuild(&change)?,
        }
        // The page asks at once, to show what it has done.
        lock(&self.watch).asked = Pace::default();
        Ok(Reply::json(&words))
    }
}

impl Route for Live {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let operator = self.operator();
        let is_operator = is_operator(&operator, request);
        let may_look = || if is_operator { Ok(()) } else { check_steward(&operator, request.bearer()) };
        let reply = match request.path.as_str() {
            BOARD => may_look().and_then(|()| self.board()),
            OVERVIEW => may_look().map(|()| self.overview(request.query == "pressure")),
            CALL | ELEVATIONS if !is_operator => {
                may_look().map(|()| Reply::text(403, "only the operator may do that"))
            }
            ELEVATIONS => self.elevations(request),
            CALL if request.is_post() => self.call(request),
            path if path.starts_with(api::PREFIX) => forward(&operator, request),
            _ => return None,
        };
        Some(reply.unwrap_or_else(failure))
    }
}
