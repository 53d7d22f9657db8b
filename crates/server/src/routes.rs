//! What a monitor answers. Health and readiness are open to anyone, and need no TLS. For the rest, see
//! [`quayside_host::keys::access`].

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::control::{Admission, ClusterState};
use quayside_cluster::protocol::message::LastTick;
use quayside_cluster::repair::Report;
use quayside_cluster::{Address, Message};
use quayside_host::http::{self, Reply, Request, Route};
use quayside_host::keys::access::{SignedCall, Verifier};
use quayside_host::{Config, Launch, keys, listen};
use quayside_store::archive::History;
use quayside_wire::Time;
use quayside_world::Tick;
use serde::Serialize;

use crate::Operator;
use crate::api::{self, Api};
use crate::ask::NOT_THE_OPERATOR;
use crate::monitor::{Call, Monitor, OPEN_METRICS};
use crate::operator::{Deed, is_not_done};
use crate::store_probe::StoreProbe;
use crate::whereabouts::{Airs, Whereabouts};

const NOT_A_VIEWER: &str = "send keys/viewer.token as a bearer token; it is made from keys/operator.token";
const IN_THE_CLEAR: &str =
    "use https, with keys/authority.pem; a token that was sent here has crossed the network in the clear";

/// Serves at the part's `monitor` address, if it has one.
pub fn serve(Launch { config, me, .. }: &Launch, monitor: &Monitor) -> anyhow::Result<()> {
    let post = config.post(*me)?;
    let Some(address) = &post.monitor else { return Ok(()) };
    let listeners = listen::inner(address, &post.listen.monitor, &format!("parts.{me}.monitor"))?;
    let routes = Routes::new(monitor.clone(), keys::operator_verifier(config)?, config.path.clone())?;
    let store_probe = matches!(me, Address::Archive(_)).then(|| StoreProbe::of(config)).transpose()?;
    let routes = Arc::new(Routes { store_probe, ..routes });
    let tls = keys::Credentials::load(&config.keys_folder(), *me)?.monitor;
    for listener in listeners {
        http::serve(listener, Some(tls.clone()), None, routes.clone())?;
    }
    Ok(())
}

struct Routes {
    monitor: Monitor,
    verifier: Verifier,
    /// The cluster's, which may have gained parts since this one started.
    file: PathBuf,
    /// A director's.
    api: Option<Api>,
    /// It starts at random and moves on with each signed call, so that none can be played again.
    challenge: Mutex<u128>,
    /// An archive's.
    store_probe: Option<StoreProbe>,
}

impl Route for Routes {
    fn dates_requests(&self) -> bool {
        self.api.is_some()
    }

    fn answer(&self, request: &Request) -> Option<Reply> {
        let verdict = |good| if good { Reply::text(200, "yes") } else { Reply::text(503, "no") };
        Some(match request.path.as_str() {
            "/healthz" => verdict(self.monitor.status().healthy),
            "/readyz" => verdict(self.monitor.status().ready),
            _ if !request.is_secure => Reply::text(403, IN_THE_CLEAR),
            // A spare machine has no token.
            "/moves" => {
                let (status, told) = (self.monitor.status(), self.monitor.whereabouts().clone());
                let silent = self.monitor.silences().names(Instant::now());
                let covers = if status.out_of_touch { Vec::new() } else { status.copy_covers };
                let own = self.monitor.vitals().broadcast.clone();
                let state = self.monitor.with_console_cache(|it| it.cluster_state.clone());
                let airs = state.filter(|_| !status.out_of_touch).and_then(|it| Airs::of(&it.airing, own));
                let is_trusted = status.healthy && !status.unproven;
                let report = Report { is_trusted, is_stuck: status.disk_refuses, ..told.report };
                let (is_ready, is_going) = (status.ready, status.going);
                let (present_tick, archived_tick) =
                    (self.monitor.vitals().present_tick(), status.archived_tick);
                let hears = Some(self.monitor.hearing().names(Instant::now()));
                let hears_going = self.monitor.hearing().going(Instant::now());
                Reply::json(&Whereabouts {
                    is_ready,
                    is_going,
                    hears,
                    hears_going,
                    sealed_tick: status
                        .tick
                        .filter(|_| matches!(self.monitor.me, Address::Log(Group::Control, _))),
                    present_tick,
                    archived_tick,
                    report,
                    silent,
                    covers,
                    airs,
                    ..told
                })
            }
            "/challenge" if !self.is_allowed(request) => Reply::text(401, NOT_THE_OPERATOR),
            "/challenge" => Reply::text(200, &self.challenge.lock().expect("no holder panics").to_string()),
            path if path.starts_with(api::PREFIX) => match &self.api {
                Some(api) => return api.answer(request),
                None => Reply::text(404, "only directors serve the API"),
            },
            _ if !self.is_allowed(request) => {
                Reply::text(401, if request.is_post() { NOT_THE_OPERATOR } else { NOT_A_VIEWER })
            }
            "/claim" if request.is_post() => {
                self.monitor.claim();
                verdict(true)
            }
            "/release" if request.is_post() => {
                self.monitor.release();
                verdict(true)
            }
            "/store" if let Some(probe) = &self.store_probe => Reply::json(&probe.trouble(&self.monitor)),
            "/claim-copy" if request.is_post() && matches!(self.monitor.me, Address::Archive(_)) => {
                match self.claim_copy() {
                    Ok(true) => verdict(true),
                    Ok(false) => Reply::text(503, "it has yet to write to its copy of the history"),
                    Err(error) => Reply::text(409, &format!("{error:#}")),
                }
            }
            path if request.is_post()
                && matches!(self.monitor.me, Address::Log(Group::Control, _))
                && let Some(Ok(tick)) = path.strip_prefix("/last-tick/").map(str::parse) =>
            {
                let word = Message::from(LastTick { tick: Tick(tick) });
                self.monitor.calls.pass_on(Call::Send(self.monitor.me, word.into()));
                verdict(true)
            }
            "/drain" if request.is_post() => self.take_out(request, Deed::Drain),
            "/leave" if request.is_post() => self.take_out(request, Deed::Restart),
            _ => tell(request, &self.monitor),
        })
    }
}

impl Routes {
    fn new(monitor: Monitor, verifier: Verifier, file: PathBuf) -> anyhow::Result<Routes> {
        let api = monitor.relay.clone().map(|relay| Api {
            verifier: verifier.clone(),
            relay,
            feed: monitor.feed_relay.clone(),
        });
        Ok(Routes {
            monitor,
            verifier,
            file,
            api,
            challenge: Mutex::new(u128::from(getrandom::u64()?) << 64),
            store_probe: None,
        })
    }

    /// Makes this cluster's branch the live one in an archive's own copy of the history, if it has one yet.
    fn claim_copy(&self) -> anyhow::Result<bool> {
        let Some(state) = self.monitor.with_console_cache(|it| it.cluster_state.clone()) else {
            return Ok(false);
        };
        Ok(History::of(&Config::load(&self.file)?)?.hand_copy_to(&state.lineage, false)?.is_some())
    }

    fn is_allowed(&self, request: &Request) -> bool {
        match (request.credentials("Bearer"), request.credentials("Signature")) {
            (Some(token), _) => {
                (!request.is_post() && self.verifier.is_viewer(token)) || self.verifier.is_operator(token)
            }
            (_, Some(signature)) => {
                let mut challenge = self.challenge.lock().expect("no holder panics");
                let call = SignedCall {
                    part: self.monitor.me,
                    challenge: &challenge.to_string(),
                    path: &request.path,
                };
                let is_signed = self.verifier.has_signed(call, signature);
                *challenge += u128::from(is_signed);
                is_signed
            }
            _ => false,
        }
    }

    /// A signed call is an [`Operator`]'s, who has made sure that the show goes on. For a caller who sends the token itself,
    /// this part does the same.
    fn take_out(&self, request: &Request, deed: Deed) -> Reply {
        let (monitor, token) = (self.monitor.clone(), request.credentials("Bearer").map(String::from));
        let make_way =
            |token| Operator::with_token(token, Config::load(&self.file)?)?.make_way(monitor.me, deed);
        let holds_a_claim = match token.map(make_way) {
            Some(Err(error)) => {
                return Reply::text(if is_not_done(&error) { 409 } else { 503 }, &format!("{error:#}"));
            }
            Some(Ok(())) if !request.is_wanted() => {
                monitor.release();
                return Reply::text(400, "Keep the connection open until the request has been answered.");
            }
            made => made.is_some(),
        };
        // Only after the reply has left, or a part that leaves might take it along.
        let pass_on = move || {
            monitor.calls.pass_on(if deed == Deed::Drain { Call::Drain } else { Call::Leave });
            if holds_a_claim && deed == Deed::Drain {
                monitor.release_once_draining();
            }
        };
        Reply { afterwards: Some(Box::new(pass_on)), ..Reply::text(202, "accepted") }
    }
}

fn tell(request: &Request, monitor: &Monitor) -> Reply {
    match request.path.as_str() {
        "/metrics" => {
            let cluster_state =
                monitor.with_console_cache(|console_cache| console_cache.cluster_state.clone());
            Reply::content(
                OPEN_METRICS,
                monitor.metrics.encode(&monitor.status(), cluster_state.as_deref()).into(),
            )
        }
        "/status" => Reply::json(&monitor.status()),
        "/diary" => {
            let after = request.parameter("after").and_then(|micros| micros.parse().ok());
            packed(monitor.status_report(Time(after.unwrap_or(0))))
        }
        "/notice" => packed(monitor.with_console_cache(|it| it.cluster_state.clone()).map(without_secrets)),
        "/surveys" => packed(monitor.with_console_cache(|console_cache| console_cache.surveys())),
        "/deposits" => packed(monitor.with_console_cache(|console_cache| console_cache.checkpoint_parts())),
        "/link" => {
            let segment = request.parameter("segment").and_then(|tick| tick.parse().ok()).map(Tick);
            packed(monitor.links.as_ref().zip(segment).and_then(|(links, segment)| links.at(segment)))
        }
        _ => Reply::text(404, "get /healthz, /readyz, /metrics or /status, or post to /drain or /leave"),
    }
}

/// The world's key tells players' ids from their numbers, and can never be replaced. No token reads it.
fn without_secrets(state: Arc<ClusterState>) -> ClusterState {
    let state = Arc::unwrap_or_clone(state);
    // Every field is named, so that whoever adds one decides whether a viewer may have it.
    let Admission { sanctions, ticket_keys, numbering: _ } = state.admission;
    ClusterState { admission: Admission { sanctions, ticket_keys, numbering: None }, ..state }
}

/// For the console, which is the same build.
fn packed(value: impl Serialize) -> Reply {
    Reply::content("application/octet-stream", postcard::to_stdvec(&value).expect("it is plain data"))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use quayside_host::keys::access::{api_pass, viewer_token};

    use super::*;
    use crate::monitor::Calls;

    #[test]
    fn no_page_of_a_monitor_has_the_worlds_key() {
        let poll = mio::Poll::new().unwrap();
        let waker = Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let monitor =
            Monitor::new("gate-0".parse().unwrap(), Calls { queue: mpsc::sync_channel(1).0, waker });
        let numbering = quayside_wire::Numbering::new(b"secret", []);
        let mut update =
            crate::monitor::control_update(1, quayside_wire::Schedule { tick: Tick(1), starts: Time(1) });
        Arc::make_mut(update.cluster_state.as_mut().unwrap()).admission.numbering = Some(numbering);
        monitor.overhear("gate-1".parse().unwrap(), &update.into());
        let key = &postcard::to_stdvec(&numbering).unwrap()[..16];
        for path in ["/notice", "/status", "/metrics", "/diary", "/surveys", "/deposits", "/link"] {
            let reply = tell(&Request { path: path.into(), ..Request::default() }, &monitor);
            assert!(reply.status == 200 && (path != "/notice" || reply.body.len() > 100), "{path}");
            assert!(!reply.body.windows(16).any(|it| it == key), "{path} has the key");
        }
    }

    #[test]
    fn nothing_that_a_part_is_sent_lets_it_make_a_call() {
        let poll = mio::Poll::new().unwrap();
        let waker = Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let (queue, _called) = mpsc::sync_channel(9);
        let [gate, director] = ["gate-0", "director-0"].map(|name| {
            let monitor =
                Monitor::new(name.parse().unwrap(), Calls { queue: queue.clone(), waker: waker.clone() });
            Routes {
                monitor,
                verifier: Verifier::of("secret"),
                file: "".into(),
                api: None,
                challenge: 7.into(),
                store_probe: None,
            }
        });
        let ask = |routes: &Routes, method: &str, path: &str, authorization: &str| {
            let mut request =
                Request { method: method.parse().unwrap(), path: path.into(), ..Request::default() };
            request.headers.insert("authorization", authorization.parse().unwrap());
            assert_eq!(routes.answer(&request).unwrap().status, 403, "it was taken in the clear");
            routes.answer(&Request { is_secure: true, ..request }).unwrap().status
        };

        let viewer = format!("Bearer {}", viewer_token("secret"));
        assert_eq!(ask(&director, "GET", "/status", &viewer), 200);
        for scheme in ["bearer", "BEARER", "Bearer "] {
            assert_eq!(ask(&director, "GET", "/status", &viewer.replace("Bearer", scheme)), 200);
        }
        assert_eq!([&*viewer, "Bearer wrong"].map(|it| ask(&gate, "GET", "/challenge", it)), [200, 401]);
        assert_eq!(ask(&director, "POST", "/leave", &viewer), 401);
        assert_eq!(ask(&director, "GET", "/leave", &viewer), 404);
        assert_eq!(ask(&gate, "POST", "/leave", &format!("Bearer {}", api_pass("secret"))), 401);

        let call = SignedCall { part: gate.monitor.me, challenge: "7", path: "/drain" };
        let signed = format!("Signature {}", call.sign("secret"));
        assert_eq!(ask(&director, "POST", "/drain", &signed), 401);
        assert_eq!(ask(&gate, "POST", "/leave", &signed), 401);
        assert_eq!(ask(&gate, "POST", "/drain", &signed), 202);
        assert_eq!(ask(&gate, "POST", "/drain", &signed), 401);
    }
}
