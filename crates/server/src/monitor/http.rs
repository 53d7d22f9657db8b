//! What a monitor answers. Health and readiness are open to anyone. For the rest, see [`super::access`].

use quayside_cluster::Address;
use quayside_cluster::control::Proposal;
use quayside_wire::Time;
use quayside_world::Venue;
use serde::Serialize;

use super::access::{SignedCall, Verifier};
use super::listener::{Request, Response, text};
use super::{Call, Monitor};

pub const NOT_THE_OPERATOR: &str = "use `quayside operate`, with the cluster's keys/operator.token";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub struct Routes {
    monitor: Monitor,
    verifier: Verifier,
    /// It starts at random and moves on with each signed call, so that none can be played again.
    challenge: u128,
}

impl Routes {
    pub fn new(monitor: Monitor, verifier: Verifier) -> anyhow::Result<Routes> {
        Ok(Routes { monitor, verifier, challenge: u128::from(getrandom::u64()?) << 64 })
    }

    pub fn respond(&mut self, request: &Request) -> Response {
        let verdict = |good| if good { text("200 OK", "yes") } else { text("503 Service Unavailable", "no") };
        let is_call = request.method == "POST";
        match request.path {
            "/healthz" => verdict(self.monitor.status().healthy),
            "/readyz" => verdict(self.monitor.status().ready),
            "/challenge" => text("200 OK", &self.challenge.to_string()),
            _ if !self.is_allowed(request) => text(
                "401 Unauthorized",
                match is_call {
                    true => NOT_THE_OPERATOR,
                    false => "send keys/viewer.token as a bearer token; it is made from keys/operator.token",
                },
            ),
            path if is_call => match read_call(path, request.body, &self.monitor) {
                Ok(call) if self.monitor.pass_on(call.clone()) => text("202 Accepted", "accepted"),
                Ok(_) => text("503 Service Unavailable", "this part is not taking calls; try again"),
                Err(flaw) => text("400 Bad Request", &flaw),
            },
            path => tell(path, &self.monitor),
        }
    }

    fn is_allowed(&mut self, &Request { method, path, authorization, body }: &Request) -> bool {
        match authorization.split_once(' ') {
            Some(("Bearer", token)) => {
                (method != "POST" && self.verifier.is_viewer(token)) || self.verifier.is_operator(token)
            }
            Some(("Signature", signature)) => {
                let call =
                    SignedCall { part: self.monitor.me, challenge: &self.challenge.to_string(), path, body };
                let is_signed = self.verifier.has_signed(call, signature);
                self.challenge += u128::from(is_signed);
                is_signed
            }
            _ => false,
        }
    }
}

fn tell(path: &str, monitor: &Monitor) -> Response {
    if let Some(after) = path.strip_prefix("/diary?after=").and_then(|micros| micros.parse().ok()) {
        return packed(monitor.diary(Time(after)));
    }
    match path {
        "/metrics" => {
            let notice = monitor.glimpse(|glimpses| glimpses.notice.clone());
            ("200 OK", OPEN_METRICS, monitor.metrics.encode(&monitor.status(), notice.as_deref()).into())
        }
        "/status" => {
            ("200 OK", "application/json", serde_json::to_vec(&monitor.status()).expect("it is plain data"))
        }
        "/notice" => packed(monitor.glimpse(|glimpses| glimpses.notice.clone())),
        "/surveys" => packed(monitor.glimpse(|glimpses| glimpses.surveys())),
        "/deposits" => packed(monitor.glimpse(|glimpses| glimpses.deposits())),
        _ => text("404 Not Found", "try /healthz, /readyz, /metrics or /status"),
    }
}

fn read_call(path: &str, body: &[u8], monitor: &Monitor) -> Result<Call, String> {
    match path {
        "/drain" => Ok(Call::Drain),
        "/leave" => Ok(Call::Leave),
        _ if !matches!(monitor.me, Address::Director(_)) => {
            Err("post to /drain or /leave, or call a director".into())
        }
        "/doors/close" => Ok(Call::Propose(Proposal::Closed(true))),
        "/doors/open" => Ok(Call::Propose(Proposal::Closed(false))),
        "/venue" => {
            let venue = Venue::from_toml("the venue", &String::from_utf8_lossy(body));
            let venue = venue.map_err(|error| error.to_string())?;
            let size = monitor.glimpse(|glimpses| glimpses.notice.as_ref().map(|notice| notice.venue.size));
            match size.ok_or("this part does not know the venue yet; call a director")? == venue.size {
                true => Ok(Call::Propose(Proposal::Venue(venue))),
                false => Err("the walls cannot move during a show; keep the venue's size".into()),
            }
        }
        _ => Err("post to /drain, /leave, /doors/close, /doors/open or /venue".into()),
    }
}

/// For the console, which is the same build.
fn packed(value: impl Serialize) -> Response {
    ("200 OK", "application/octet-stream", postcard::to_stdvec(&value).expect("it is plain data"))
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;
    use crate::monitor::access::viewer_token;

    #[test]
    fn nothing_that_a_part_is_sent_lets_it_make_a_call() {
        let poll = mio::Poll::new().unwrap();
        let waker = Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let (calls, _called) = mpsc::sync_channel(9);
        let [mut gate, mut director] = ["gate-0", "director-0"].map(|name| {
            let (me, calls, waker) = (name.parse().unwrap(), calls.clone(), waker.clone());
            let monitor = Monitor { me, calls, waker, vitals: Arc::default(), metrics: Default::default() };
            Routes { monitor, verifier: Verifier::of("secret"), challenge: 7 }
        });
        let ask = |routes: &mut Routes, method, path, authorization: &str| {
            routes.respond(&Request { method, path, authorization, body: b"" }).0[..3].to_owned()
        };

        let viewer = format!("Bearer {}", viewer_token("secret"));
        assert_eq!(ask(&mut director, "GET", "/status", &viewer), "200");
        assert_eq!(ask(&mut director, "POST", "/leave", &viewer), "401");

        let call = SignedCall { part: gate.monitor.me, challenge: "7", path: "/drain", body: b"" };
        let signed = format!("Signature {}", call.sign("secret"));
        assert_eq!(ask(&mut director, "POST", "/drain", &signed), "401");
        assert_eq!(ask(&mut gate, "POST", "/leave", &signed), "401");
        assert_eq!(ask(&mut gate, "POST", "/drain", &signed), "202");
        assert_eq!(ask(&mut gate, "POST", "/drain", &signed), "401");
    }
}
