//! The latest outcome of each visit, for Prometheus.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quayside_client::transport::Transport;
use quayside_host::http::{Reply, Request, Route};
use quayside_server::monitor::OPEN_METRICS;

use super::visit::Outcome;

/// By the gate's name, or [`super::PLAYER`].
pub type Outcomes = BTreeMap<String, Outcome>;

#[derive(Default)]
pub struct Board(Mutex<Outcomes>);

impl Board {
    pub fn show(&self, outcomes: &Outcomes) {
        self.0.lock().expect("no holder panics").clone_from(outcomes);
    }

    fn encode(&self) -> String {
        type ByVisit = Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>>;
        let [success, seconds, fell_back]: [ByVisit; 3] = Default::default();
        for (visit, outcome) in &*self.0.lock().expect("no holder panics") {
            let label = [("visit", visit.clone())];
            success.get_or_create(&label).set(outcome.is_well().into());
            if let Outcome::Served { took, transport } = outcome {
                seconds.get_or_create(&label).set(took.as_secs_f64());
                fell_back.get_or_create(&label).set((*transport == Transport::WebSocket).into());
            }
        }
        let (mut registry, mut text) = (Registry::with_prefix("quayside_probe"), String::new());
        registry.register(
            "success",
            "1 if the last visit was served, or found the venue full or closed",
            success,
        );
        registry.register("duration_seconds", "From dialling until it was served", seconds);
        registry.register("web_socket", "1 if it had to fall back to a WebSocket", fell_back);
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string can be written");
        text
    }
}

impl Route for Board {
    fn answer(&self, request: &Request) -> Option<Reply> {
        (request.path == "/metrics").then(|| Reply::content(OPEN_METRICS, self.encode().into()))
    }
}
