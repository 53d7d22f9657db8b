//! Makes calls on whichever director answers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use quayside_cluster::OLD_LEASES_END_WITHIN;
use quayside_host::keys::access::api_pass;
use quayside_host::{Config, keys};
use serde::de::DeserializeOwned;

use super::{PREFIX, relay, replies};
use crate::ask::{Monitors, Outgoing, Refused};

/// Without giving up on the one before. A director that is paused or cut off must not use up a ban's second.
const TRY_THE_NEXT_AFTER: Duration = Duration::from_millis(150);

#[derive(Clone)]
pub struct ApiClient {
    monitors: Monitors,
    bearer: String,
    made: Option<Instant>,
}

impl ApiClient {
    /// It needs keys/operator.token, and sends only a pass that is made from it.
    pub fn as_operator(config: &Config) -> anyhow::Result<ApiClient> {
        ApiClient::with_token(config, &api_pass(&keys::operator_token(config)?))
    }

    /// Of the cluster's keys, this needs only authority.pem.
    pub fn with_token(config: &Config, token: &str) -> anyhow::Result<ApiClient> {
        Ok(ApiClient { monitors: Monitors::new(config)?, bearer: token.into(), made: None })
    }

    /// For calls that pass on one which was made earlier. They undo nothing that has been confirmed since then.
    pub fn as_of(&self, made: Instant) -> ApiClient {
        ApiClient { made: Some(made), ..self.clone() }
    }

    /// `path` follows the API's prefix. An action has its effect once, however many directors are tried.
    pub fn call<T: DeserializeOwned>(&self, method: &str, path: &str, body: &str) -> anyhow::Result<T> {
        let (status, content) = self.forward(method, path, None, body.as_bytes())?;
        if status == replies::UNCONFIRMED_READ {
            tracing::warn!("what this shows is in force, {}", replies::NOT_CONFIRMED);
        }
        Ok(serde_json::from_slice(&content)?)
    }

    /// `key` is the caller's own idempotency key, if they have one. Returns the status and the content.
    pub fn forward(
        &self,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: &[u8],
    ) -> anyhow::Result<(u16, Vec<u8>)> {
        let key = key.map_or_else(|| format!("{:032x}", fastrand::u128(..)), String::from);
        let made = self.made.unwrap_or_else(Instant::now);
        let line = format!("{method} {PREFIX}{path}");
        let headers = format!("Authorization: Bearer {}\r\nIdempotency-Key: {key}\r\n", self.bearer);
        // Any cue may be one that waits for the store.
        let may_be_stored = method != "GET" && matches!(path.split('?').next(), Some("cues" | "set-list"));
        let held = if may_be_stored { relay::STORE_AWAITED_FOR } else { OLD_LEASES_END_WITHIN };
        let request = Arc::new((self.monitors.clone(), line, headers, body.to_vec()));
        let (answer, answers) = mpsc::channel();
        let mut failure = anyhow!("none answered");
        // A token that is refused may have been good for another director a moment ago. Every other refusal is the same at all.
        let (may_have_acted, acts) = (Arc::new(AtomicUsize::new(0)), usize::from(method != "GET"));
        let mut is_dismissed = false;
        let mut is_final = |outcome: anyhow::Result<_>| match outcome {
            Err(error)
                if refuses_the_token(&error) && may_have_acted.fetch_sub(acts, Ordering::SeqCst) > acts =>
            {
                is_dismissed = true;
                None
            }
            Err(error) if !error.is::<Refused>() && !is_unconfirmed(&error) => {
                failure = error;
                None
            }
            outcome => Some(outcome),
        };
        let mut first = None;
        for director in self.monitors.config.layout.directors() {
            let (request, answer, may_have_acted) = (request.clone(), answer.clone(), may_have_acted.clone());
            thread::Builder::new().spawn(move || {
                let (monitors, line, headers, body) = &*request;
                let patience = relay::LONGEST_WAIT + held + Duration::from_secs(1);
                let request = Outgoing { line, headers, body, patience, made };
                let count = || _ = may_have_acted.fetch_add(acts, Ordering::SeqCst);
                answer.send(monitors.exchange(director, &request, count)).ok()
            })?;
            first = answers.recv_timeout(TRY_THE_NEXT_AFTER).ok().and_then(&mut is_final);
            if first.is_some() {
                break;
            }
        }
        drop(answer);
        match first.or_else(|| answers.iter().find_map(is_final)) {
            Some(outcome) => outcome,
            None if is_dismissed => Err(failure.context(
                "the token is refused now, but the call may have taken effect through a director that has not answered",
            )),
            None => Err(failure.context("no director took the call; is the cluster running?")),
        }
    }
}

/// Whether the call has its outcome in the log, and only lacks a disk elsewhere to confirm it.
pub fn is_unconfirmed(error: &anyhow::Error) -> bool {
    [replies::NOT_CONFIRMED, replies::NOT_STORED].iter().any(|words| error.to_string().ends_with(words))
}

fn refuses_the_token(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Refused>().is_some_and(|refused| refused.status == 401)
}
