//! The bodies of the HTTP API, and what the control group makes of the cues and set lists that they hold.

#![no_main]

use quayside_cluster::cues::CueBook;
use quayside_cluster::protocol::calls::{self, Action, Caller};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_host::http::Request;
use quayside_server::api::requests;
use quayside_wire::Numbering;
use quayside_world::Tick;

const CALLS: [(&str, &str); 11] = [
    ("GET", "players"),
    ("POST", "players/7/remove"),
    ("POST", "players/7/move"),
    ("PUT", "bans/7"),
    ("PUT", "stewards/ada"),
    ("PUT", "doors"),
    ("PUT", "venue"),
    ("PUT", "ticket-keys"),
    ("POST", "cues"),
    ("PUT", "set-list"),
    ("POST", "notes"),
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&nth, body)) = bytes.split_first() else { return };
    let (method, path) = CALLS[usize::from(nth) % CALLS.len()];
    let (method, query) = (method.parse().unwrap(), String::from_utf8_lossy(body).into());
    let request = Request { method, query, body: body.into(), ..Request::default() };
    let mut book = CueBook::default();
    match requests::read(path, &request, Caller::Operator, Some(Numbering::new(b"", [])), &mut None) {
        Ok(calls::Request::Act(Action::Cue(draft))) => _ = book.give(Tick(1), None, &draft),
        Ok(calls::Request::Act(Action::Set(command))) => _ = book.command(Tick(1), &command),
        _ => return,
    }
    (2..100).for_each(|tick| book.seal(&TickEvents { tick: Tick(tick), ..TickEvents::default() }));
});
