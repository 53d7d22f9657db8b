use std::sync::{Mutex, Weak};
use std::time::Duration;

use quayside_cluster::protocol::calls::{CallAttempt, CallReply, LeaderTime};
use quayside_wire::{TicketIssuer, Time};
use quayside_world::Tick;

use super::*;

/// Of the key 1, under the token "ada's first".
const ID_IN_E83258B: CallId = CallId(18118359799590988065);
const OPERATOR: &str = "the operator's token";
/// No clock of the director's says anything like it.
const LEADERS_CLOCK: LeaderTime = LeaderTime { term: 5, time: Time(1 << 60) };

/// Makes a call on a log that knows the stewards ada and eve, and refuses all actions but unbans and new ticket keys. Returns
/// the status, and the action if the log was sent one.
fn make(token: &str, method: &str, path: &str, body: &[u8]) -> (u16, Option<CallAttempt>) {
    let (reply, sent) = make_with(be_patient, token, method, path, body);
    (reply.status, sent)
}

/// A starved computer can take seconds to read a large body, and a director rightly gives up on that.
fn be_patient(relay: &mut Relay) {
    relay.patience = Duration::from_secs(600);
}

fn make_with(
    adjust: fn(&mut Relay),
    token: &str,
    method: &str,
    path: &str,
    body: &[u8],
) -> (Reply, Option<CallAttempt>) {
    let sent = Arc::new(Mutex::new(None));
    let relay = Arc::new_cyclic(|relay: &Weak<Relay>| {
        let (relay, sent) = (relay.clone(), sent.clone());
        let mut made = Relay::new(move |attempt| {
            let stewards = [("ada", "ada"), ("ada's next", "ada"), ("ada's first", "ada"), ("eve", "eve")];
            let mut known = stewards.iter().map(|&(token, name)| (Caller::Steward(token_hash(token)), name));
            let name = known.find(|&(caller, _)| caller == attempt.call.caller).map(|(_, name)| name);
            let (id, at) = (attempt.call.id, LEADERS_CLOCK);
            let result = match attempt.call.request {
                _ if name.is_none() && attempt.call.caller != Caller::Operator => {
                    Err(CallError::UnknownCaller)
                }
                calls::Request::Ask(Query::MakerOf(ID_IN_E83258B)) => Ok(calls::Reply::Maker("ada".into())),
                calls::Request::Ask(Query::Me | Query::MakerOf(_)) => {
                    Ok(calls::Reply::Me(name.unwrap_or(calls::OPERATOR).into()))
                }
                calls::Request::Ask(Query::Venue) => {
                    Ok(calls::Reply::Venue(Venue::from_toml("", &pile(20)).unwrap()))
                }
                calls::Request::Act(Action::TicketKeys(ref keys)) => {
                    Ok(calls::Reply::TicketKeys(keys.clone()))
                }
                calls::Request::Act(Action::Unban { .. }) => Ok(calls::Reply::Me(String::new())),
                _ => Err(attempt.call.refused.unwrap_or(CallError::NotAllowed)),
            };
            if attempt.call.request.to_log().is_some() {
                *sent.lock().unwrap() = Some(attempt);
            }
            relay.upgrade().unwrap().hear(&CallReply { id, result, at });
        });
        adjust(&mut made);
        made
    });
    let (path, query) = path.split_once('?').unwrap_or((path, ""));
    let (method, path) = (method.parse().unwrap(), format!("{PREFIX}{path}"));
    let mut request = Request { method, path, query: query.into(), body: body.into(), ..Request::default() };
    request.headers.insert("authorization", format!("Bearer {token}").parse().unwrap());
    request.headers.insert("idempotency-key", "1".parse().unwrap());
    let reply = Api { feed: None, verifier: Verifier::of(OPERATOR), relay }.answer(&request).unwrap();
    (reply, sent.lock().unwrap().take())
}

fn put(token: &str, path: &str, body: &str) -> CallAttempt {
    make(token, "PUT", path, body.as_bytes()).1.expect("it reaches the log")
}

#[test]
fn only_the_operator_can_put_anything_large_before_the_log() {
    // As many as a change may have, with long names.
    let zones = String::from_iter((0..1000).map(|nth| format!("z{nth:030}=[0,0,9,9]\n")));
    let cue = format!("[[item.cues]]\ntopic='t'\ndata='{}'\n", "x".repeat(400));
    let items = format!("[[item]]\ntitle=''\nlength_s=9\n{cue}").repeat(100);
    for (path, body) in [("venue?version=1", format!("blocks = []\n[zones]\n{zones}")), ("set-list", items)] {
        let bytes = |token| postcard::to_stdvec(&put(token, path, &body).call).unwrap().len();
        assert!(bytes(OPERATOR) > 40_000 && bytes("ada") < 100, "{}", bytes("ada"));
    }
}

/// A venue with so many blocks on one spot.
fn pile(count: usize) -> String {
    format!("zones = {{}}\nblocks = [{}]", "{ rect = [1, 1, 90, 90], height = 1 },".repeat(count))
}

#[test]
fn a_pile_of_blocks_that_would_make_ticks_late_never_reaches_the_log_but_a_world_may_keep_its_own() {
    let is_logged = |count| {
        let (status, sent) = make(OPERATOR, "PUT", "venue?version=1", pile(count).as_bytes());
        let call = sent.expect("a refusal is recorded too").call;
        let has_the_pile = matches!(call.request, calls::Request::Act(Action::Venue(_)));
        assert_eq!([status == 400, call.refused.is_some()], [!has_the_pile; 2]);
        has_the_pile
    };
    assert_eq!([16, 20, 21, 500].map(is_logged), [true, true, false, false]);
}

#[test]
fn a_venue_that_is_empty_or_has_lost_its_zones_or_its_blocks_is_refused() {
    let whole = Venue::plaza().to_toml();
    let without_line_ends = format!("# Tonight\n{whole}").replace('\n', "");
    let without_blocks = &whole[..whole.find("[[blocks]]").unwrap()];
    for body in ["", " \n", &without_line_ends, without_blocks, "size = [200, 160]", "blocks = []"] {
        let (status, sent) = make(OPERATOR, "PUT", "venue?version=7", body.as_bytes());
        assert_eq!((status, sent.unwrap().call.refused), (400, Some(CallError::PartOfAVenue)), "{body}");
    }
    let bare = Venue::hall(Venue::plaza().size, Vec::new());
    assert_eq!(
        put(OPERATOR, "venue", &bare.to_toml()).call.request,
        calls::Request::Act(Action::Venue(bare))
    );
}

#[test]
fn text_that_is_not_utf_8_is_refused_and_a_mark_or_crlf_changes_nothing() {
    let list = "[[item]]\ntitle = 'Café'\nlength_s = 9\n";
    let venue = "blocks = []\n[zones]\n'café' = [0, 0, 9, 9]\n";
    for (path, text) in [("set-list", list), ("venue?version=7", venue)] {
        let latin_1 = Vec::from_iter(text.chars().map(|it| it as u8));
        assert_eq!(make(OPERATOR, "PUT", path, &latin_1), (400, None));
        let from_windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        assert_eq!(put(OPERATOR, path, &from_windows).call.request, put(OPERATOR, path, text).call.request);
    }
    assert_eq!(make(OPERATOR, "PUT", "bans/-?player=caf%E9", &[]), (400, None));
}

#[test]
fn a_call_with_no_token_never_reaches_the_log() {
    let api = Api {
        feed: None,
        verifier: Verifier::of(OPERATOR),
        relay: Relay::new(|_| panic!("it was sent")).into(),
    };
    let (method, body) = ("PUT".parse().unwrap(), br#"{"closed": true}"#.into());
    let request = Request { method, path: format!("{PREFIX}doors"), body, ..Request::default() };
    assert_eq!(api.answer(&request).map(|reply| reply.status), Some(401));
}

#[test]
fn callers_cannot_use_up_each_others_idempotency_keys() {
    let id = |token| put(token, "bans/7", "").call.id;
    assert!(id("ada") == id("ada") && id("ada") != id("eve") && id("ada") != id(OPERATOR));
}

/// Bug 202.
#[test]
fn a_stewards_key_stays_the_same_when_they_are_given_a_new_token() {
    assert_eq!(put("ada", "bans/7", "").call.id, put("ada's next", "bans/7", "").call.id);
}

#[test]
fn a_stewards_key_stays_the_same_across_an_upgrade_from_e83258b() {
    assert_eq!(put("ada's first", "bans/7", "").call.id, ID_IN_E83258B);
}

#[test]
fn nothing_is_parsed_for_a_stranger_and_no_toml_for_a_steward() {
    let statuses = |token| ["venue", "set-list", "bans/7"].map(|path| make(token, "PUT", path, b"[[[").0);
    assert_eq!([OPERATOR, "ada", "anyone"].map(statuses), [[400; 3], [403, 403, 400], [401; 3]]);
}

/// The parser allows 80 tables in each other, each under a key of 80 parts.
#[test]
fn the_deepest_toml_does_not_end_the_process() {
    let nested = format!("{}1{}", format!("{{{}a=", "a.".repeat(78)).repeat(78), "}".repeat(78));
    let cue = "[[item]]\ntitle='a'\nlength_s=9\n[[item.cues]]\ntopic='t'";
    for (path, body) in
        [("venue", format!("[zones]\na={nested}")), ("set-list", format!("{cue}\ndata={nested}"))]
    {
        assert_eq!(make(OPERATOR, "PUT", path, body.as_bytes()).0, 400);
    }
}

#[test]
fn an_actions_deadline_is_on_the_leaders_clock_and_ends_before_the_director_gives_up() {
    let deadline = make_with(|_| {}, OPERATOR, "PUT", "bans/7", &[]).1.unwrap().conditions.deadline.unwrap();
    assert!(LEADERS_CLOCK.is_before(deadline));
    assert!(deadline.is_before(LEADERS_CLOCK.after(relay::LONGEST_WAIT - Duration::from_millis(250))));
}

#[test]
fn new_ticket_keys_are_confirmed_only_when_no_gate_can_have_a_lease_on_the_old() {
    let keys = serde_json::json!({ "keys": [TicketIssuer::from_secret([9; 32]).checker().to_pem()] });
    let (reply, _) = make_with(be_patient, OPERATOR, "PUT", "ticket-keys", keys.to_string().as_bytes());
    assert_eq!((reply.status, reply.held_for), (200, OLD_LEASES_END_WITHIN));
}

#[test]
fn a_search_under_a_key_that_has_been_used_is_recorded_again() {
    let [first, second] = [(); 2].map(|()| make("ada", "GET", "players?name=eve", &[]).1.unwrap().call.id);
    assert_ne!(first, second);
}

#[test]
fn a_key_that_is_not_ascii_names_one_call_also_when_the_console_has_passed_it_on() {
    let request = |key: &[u8]| {
        let mut request = Request::default();
        request.headers.insert("idempotency-key", key.try_into().unwrap());
        request
    };
    let id = |key: &[u8]| call_id(calls::OPERATOR, &request(key));
    for (key, other) in [("cué".as_bytes(), "cuè".as_bytes()), (b"cu\xe9", b"cu\xe8")] {
        assert!(id(key) == id(key) && id(key) != id(other));
        assert_eq!(id(key), id(request(key).idempotency_key().unwrap().as_bytes()));
    }
}

#[test]
fn an_unban_is_confirmed_only_when_no_gate_can_have_a_lease_on_the_ban() {
    let (reply, _) = make_with(be_patient, "ada", "DELETE", "bans/7", &[]);
    assert_eq!((reply.status, reply.held_for), (200, OLD_LEASES_END_WITHIN));
}

#[test]
fn a_stewards_name_may_be_escaped() {
    let asked = make(OPERATOR, "DELETE", "stewards/ada%40example.com", &[]).1.map(|it| it.call.request);
    assert_eq!(asked, Some(calls::Request::Act(Action::Dismiss { name: "ada@example.com".into() })));
}

/// The status and the text, from the log of an overloaded venue.
fn ask_of_the_doors(method: &str, is_confirmed: bool) -> (u16, String) {
    ask_of_a_log(method, "doors", r#"{"closed": false}"#, is_confirmed, &[])
}

/// It records each action in tick 100, and its director has heard of these ticks as `archived`.
fn ask_of_a_log(method: &str, path: &str, body: &str, is_confirmed: bool, archived: &[u64]) -> (u16, String) {
    let relay = Arc::new_cyclic(|relay: &Weak<Relay>| {
        let relay = relay.clone();
        let mut made = Relay::new(move |CallAttempt { call: calls::Call { id, request, .. }, .. }| {
            let (tick, (by, body, name, cue, refused)) = (Tick(100), Default::default());
            let result = Ok(match request {
                calls::Request::Ask(Query::Doors) => calls::Reply::Doors(vec![calls::Obstacle::Overloaded]),
                calls::Request::Ask(_) => calls::Reply::Me(calls::OPERATOR.into()),
                calls::Request::Act(action) => calls::Reply::Done(calls::CallRecord {
                    login: None,
                    id,
                    tick,
                    by,
                    action,
                    body,
                    name,
                    cue,
                    refused,
                }),
            });
            let (relay, reply) = (relay.upgrade().unwrap(), CallReply { id, result, at: LEADERS_CLOCK });
            std::thread::sleep(Duration::from_millis(10));
            if is_confirmed { relay.hear(&reply) } else { relay.hear_unconfirmed(&calls::Unconfirmed(reply)) }
        });
        made.store_patience = Duration::ZERO;
        archived.iter().for_each(|&tick| made.set_archived(Tick(tick)));
        made
    });
    let (method, body) = (method.parse().unwrap(), body.into());
    let mut request = Request { method, path: format!("{PREFIX}{path}"), body, ..Request::default() };
    request.headers.insert("authorization", format!("Bearer {OPERATOR}").parse().unwrap());
    let reply = Api { feed: None, verifier: Verifier::of(OPERATOR), relay }.answer(&request).unwrap();
    (reply.status, String::from_utf8(reply.body).unwrap())
}

#[test]
fn what_the_log_has_not_confirmed_is_never_answered_with_200() {
    let (status, words) = ask_of_the_doors("PUT", false);
    assert!(status == 503 && words.contains("in force, but not confirmed"), "{status} {words}");
    assert!(is_unconfirmed(&anyhow::anyhow!(words.trim().to_owned())));
    assert_eq!([false, true].map(|is_confirmed| ask_of_the_doors("GET", is_confirmed).0), [203, 200]);
}

#[test]
fn opening_the_doors_of_an_overloaded_venue_says_that_they_stay_shut() {
    let set: replies::DoorsSet = serde_json::from_str(&ask_of_the_doors("PUT", true).1).unwrap();
    assert!(set.doors.is_some_and(|it| !it.open && it.words.contains("overloaded")));
}

#[test]
fn going_off_air_is_confirmed_only_once_the_store_has_it_and_no_other_cue_waits_for_that() {
    let list = "[[item]]\ntitle = 'a'\nlength_s = 9\ncues = [{ topic = 'operator.off-air' }]";
    for (method, path, body) in
        [("POST", "cues", r#"{"topic": "operator.off-air"}"#), ("PUT", "set-list", list)]
    {
        // A generation that opened in tick 300 has yet to show that the store takes its files.
        for archived in [&[][..], &[0, 60], &[300]] {
            let (status, words) = ask_of_a_log(method, path, body, true, archived);
            assert!(status == 503 && words.contains("in force, but not confirmed"), "{status} {words}");
            assert!(is_unconfirmed(&anyhow::anyhow!(words.trim().to_owned())));
        }
        assert_eq!(ask_of_a_log(method, path, body, true, &[0, 120]).0, 200);
    }
    for body in [r#"{"topic": "operator.off-air", "for_s": 0}"#, r#"{"topic": "lights"}"#] {
        assert_eq!(ask_of_a_log("POST", "cues", body, true, &[0]).0, 200);
    }
}
