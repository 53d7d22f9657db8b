//! Who is at the console's page, and their way to the cluster's API.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use quayside_server::Operator;
use quayside_server::api::replies::Me;
use quayside_server::api::{self, ApiClient};
use subtle::ConstantTimeEq;

use super::lock;
use crate::site::{Reply, Request};

/// For this long a steward who has been dismissed can still look. They cannot act.
const TRUSTED_FOR: Duration = Duration::from_secs(3);

pub fn is_operator(operator: &Operator, request: &Request) -> bool {
    request.bearer().as_bytes().ct_eq(operator.token.as_bytes()).into()
}

/// Passes a call on with its caller's own rights, so that the log checks them and records who it was.
pub fn forward(operator: &Operator, request: &Request) -> anyhow::Result<Reply> {
    let api = match is_operator(operator, request) {
        true => operator.api.clone(),
        false => ApiClient::with_token(&operator.config, request.bearer())?,
    };
    let path = format!("{}?{}", &request.path[api::PREFIX.len()..], request.query);
    let body =
        api.forward(request.method.as_str(), &path, request.header("idempotency-key"), &request.body)?;
    Ok(Reply::content(
        if request.path.ends_with(".yaml") { "application/yaml" } else { "application/json" },
        body,
    ))
}

/// The tokens that the log has lately vouched for.
#[derive(Default)]
pub struct Stewards(Mutex<HashMap<[u8; 32], Instant>>);

impl Stewards {
    pub fn check(&self, operator: &Operator, token: &str) -> anyhow::Result<()> {
        let hash = api::token_hash(token).0;
        lock(&self.0).retain(|_, vouched| vouched.elapsed() < TRUSTED_FOR);
        let is_vouched_for = lock(&self.0).contains_key(&hash);
        if !is_vouched_for {
            ApiClient::with_token(&operator.config, token)?.call::<Me>("GET", "me", "")?;
            lock(&self.0).insert(hash, Instant::now());
        }
        Ok(())
    }
}
