//! Makes calls on whichever director answers.

use std::time::Duration;

use anyhow::Context;
use serde::de::DeserializeOwned;

use super::{PREFIX, relay};
use crate::monitor::access::api_pass;
use crate::monitor::{Monitors, Outgoing};
use crate::{Config, keys};

#[derive(Clone)]
pub struct ApiClient {
    monitors: Monitors,
    bearer: String,
}

impl ApiClient {
    /// It needs keys/operator.token, and sends only a pass that is made from it.
    pub fn as_operator(config: &Config) -> anyhow::Result<ApiClient> {
        ApiClient::with_token(config, &api_pass(&keys::operator_token(config)?))
    }

    /// Of the cluster's keys, this needs only authority.pem.
    pub fn with_token(config: &Config, token: &str) -> anyhow::Result<ApiClient> {
        Ok(ApiClient { monitors: Monitors::new(config)?, bearer: token.into() })
    }

    /// `path` follows the API's prefix. An action has its effect once, however many directors are tried.
    pub fn call<T: DeserializeOwned>(&self, method: &str, path: &str, body: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_slice(&self.forward(method, path, None, body.as_bytes())?)?)
    }

    /// `key` is the caller's own idempotency key, if they have one.
    pub fn forward(
        &self,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: &[u8],
    ) -> anyhow::Result<Vec<u8>> {
        let key = key.map_or_else(|| format!("{:032x}", fastrand::u128(..)), String::from);
        let request = Outgoing {
            line: &format!("{method} {PREFIX}{path}"),
            headers: &format!("Authorization: Bearer {}\r\nIdempotency-Key: {key}\r\n", self.bearer),
            body,
            patience: relay::LONGEST_WAIT + Duration::from_secs(1),
        };
        let mut failure = None;
        for director in self.monitors.config.layout.directors() {
            match self.monitors.exchange(director, &request) {
                Err(error) if !error.is::<crate::monitor::Refused>() => failure = Some(error),
                answer => return answer,
            }
        }
        Err(failure.expect("a layout has a director"))
            .context("no director took the call; is the cluster running?")
    }
}
