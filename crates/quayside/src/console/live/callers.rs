//! Who is at the console's page, and their way to the cluster's API.

use anyhow::ensure;
use quayside_host::http::Method;
use quayside_server::Operator;
use quayside_server::api::{self, ApiClient};
use quayside_server::ask::Refused;
use subtle::ConstantTimeEq;

use crate::site::{Reply, Request};

pub fn is_operator(operator: &Operator, request: &Request) -> bool {
    request.bearer().as_bytes().ct_eq(operator.token.as_bytes()).into()
}

/// Passes a call on with its caller's own rights, so that the log checks them and records who it was.
pub fn forward(operator: &Operator, request: &Request) -> anyhow::Result<Reply> {
    let api = match is_operator(operator, request) {
        true => operator.api.clone(),
        false => ApiClient::with_token(&operator.config, request.bearer())?,
    };
    if request.method != Method::GET {
        // So that no stranger's body is passed on, nor a request that has lain here until its caller gave up.
        api.forward("GET", "me", None, &[])?;
        ensure!(request.is_wanted(), "the caller has hung up");
    }
    let path = format!("{}?{}", &request.path[api::PREFIX.len()..], request.query);
    let answer = api.as_of(request.made()).forward(
        request.method.as_str(),
        &path,
        request.idempotency_key().as_deref(),
        &request.body,
    );
    reply(&request.path, answer)
}

fn reply(path: &str, answer: anyhow::Result<(u16, Vec<u8>)>) -> anyhow::Result<Reply> {
    let (status, body) = answer.or_else(|error| match error.downcast_ref() {
        // The feed's gap is the one refusal that is JSON.
        Some(Refused { status: 410, words }) if path.ends_with("/events") => {
            Ok((410, words.clone().into_bytes()))
        }
        _ => Err(error),
    })?;
    let kind = if path.ends_with(".yaml") { "application/yaml" } else { "application/json" };
    Ok(Reply { status, ..Reply::content(kind, body) })
}

/// It asks the log each time, so that a steward who has been dismissed sees nothing more.
pub fn check_steward(operator: &Operator, token: &str) -> anyhow::Result<()> {
    ApiClient::with_token(&operator.config, token)?.forward("GET", "me", None, &[]).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_feeds_gap_is_passed_on_as_json() {
        let refusal = |status| Err(Refused { status, words: r#"{"next":"1"}"#.into() }.into());
        let gap = reply("/api/v1/events", refusal(410)).unwrap();
        assert!(gap.status == 410 && gap.headers.iter().any(|(_, value)| value == "application/json"));
        assert_eq!(&gap.body[..], br#"{"next":"1"}"#);
        assert!(reply("/api/v1/events", refusal(400)).is_err());
    }
}
