//! From an HTTP request to what it asks of the log. To add a call, add a row here and a path to `openapi.yaml`.

use std::fmt::Display;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use quayside_cluster::protocol::calls::{
    self, Action, CHANGE_THE_VENUE, Caller, Query, RUN_A_SET_LIST, Search, TokenHash,
};
use quayside_cluster::protocol::set_list::SetCommand;
use quayside_cluster::protocol::show::Module;
use quayside_host::busy_reporter::processor_time;
use quayside_host::http::{Reply, Request};
use quayside_rules::{LEAD_TICKS, NotAdmitted};
use quayside_wire::{Area, LoginId, Numbering, PlayerId, TICK, TicketKey};
use quayside_world::{BodyId, Bounds, Venue, units};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::cues::{NewCue, read_set_list};
use super::queue::Rate;

/// TOML may nest 80 tables, each under a key of 80 parts, and reading that recurses. Only what is used of it takes memory.
const TOML_STACK_BYTES: usize = 256 << 20;
/// Half the time that every part has to compile a module.
const MOST_FOR_A_TRIAL: Duration = TICK.saturating_mul(LEAD_TICKS as u32 / 2);
/// In a path, it stands for the query's `player`. That can hold any id, but URLs drop a segment that is `.` or `..`.
const IN_THE_QUERY: &str = "-";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Why {
    #[serde(default)]
    reason: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Ban {
    #[serde(default)]
    reason: String,
    #[serde(default)]
    message: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Appointment {
    token_sha256: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Doors {
    closed: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Note {
    text: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Keys {
    keys: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    to: Destination,
    #[serde(default)]
    reason: String,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`to` is a zone's name, or [x, y], or [x, y, z]")]
enum Destination {
    Zone(String),
    Point([f64; 2]),
    OnFloor([f64; 3]),
}

impl From<Destination> for Area {
    fn from(to: Destination) -> Area {
        let around = |x: f64, y: f64| Bounds::from_metres([x - 0.5, y - 0.5, x + 0.5, y + 0.5]);
        match to {
            Destination::Zone(name) => Area::Zone(name),
            Destination::Point([x, y]) => Area::Rect(around(x, y)),
            Destination::OnFloor([x, y, z]) => Area::Floor(around(x, y), units(z)),
        }
    }
}

/// `path` follows the API's prefix. If the request names a player whose number does not spell their id, `login` is set to that.
pub fn read(
    path: &str,
    request: &Request,
    caller: Caller,
    numbering: Option<Numbering>,
    login: &mut Option<LoginId>,
) -> Result<calls::Request, Reply> {
    percent_decode_str(&request.query).decode_utf8().map_err(|_| bad("its query must be in UTF-8"))?;
    let mut player = |segment: &str| {
        let known = Numbering::identify(numbering, player_id(segment, request)?);
        let (player, id) = known.ok_or_else(super::replies::just_started)?;
        *login = id;
        Ok::<_, Reply>(player)
    };
    // Or an id in another encoding would be garbled into somebody else's.
    percent_decode_str(&request.query)
        .decode_utf8()
        .map_err(|why| bad(format_args!("write its query in UTF-8 ({why})")))?;
    let ask = |query| Ok(calls::Request::Ask(query));
    let action = match (request.method.as_str(), &Vec::from_iter(path.split('/'))[..]) {
        ("GET", ["me"]) => return ask(Query::Me),
        ("GET", ["players"]) => return ask(Query::Find(search(request, player)?)),
        ("GET", ["bans"]) => return ask(Query::Bans { from: from(request)? }),
        ("GET", ["cues"]) => return ask(Query::Cues),
        ("GET", ["calls"]) => return ask(request.parameter("all").map_or(Query::Calls, |_| Query::AllCalls)),
        ("GET", ["ticket-keys"]) => return ask(Query::TicketKeys),
        ("GET", ["stewards"]) => return ask(Query::Stewards),
        ("GET", ["doors"]) => return ask(Query::Doors),
        ("GET", ["queue"]) => return ask(Query::Queue),
        ("GET", ["venue"]) => return ask(Query::Venue),

        ("POST", ["players", id, "remove"]) => {
            Action::Remove { player: player(id)?, reason: json::<Why>(request)?.reason }
        }
        ("POST", ["players", id, "move"]) => {
            let Move { to, reason } = json(request)?;
            Action::Move { player: player(id)?, to: to.into(), reason }
        }
        ("PUT", ["bans", id]) => {
            let Ban { reason, message } = json(request)?;
            Action::Ban { player: player(id)?, reason, message }
        }
        ("DELETE", ["bans", id]) => Action::Unban { player: player(id)? },
        ("PUT", ["stewards", name]) => {
            let hash = hex::FromHex::from_hex(json::<Appointment>(request)?.token_sha256).map_err(bad)?;
            Action::Appoint { name: steward(name), token: TokenHash(hash) }
        }
        ("DELETE", ["stewards", name]) => Action::Dismiss { name: steward(name) },
        ("PUT", ["doors"]) => Action::Doors { closed: json::<Doors>(request)?.closed },
        ("PUT", ["queue"]) => Action::QueueRate(json::<Rate>(request)?.rate_per_s.map(u32::from)),
        ("PUT", ["venue"]) => toml(request, caller, CHANGE_THE_VENUE, read_venue)?,
        ("PUT", ["ticket-keys"]) => {
            let keys = json::<Keys>(request)?.keys.into_iter().map(|pem| TicketKey::from_pem(&pem));
            Action::TicketKeys(keys.collect::<Result<_, _>>().map_err(bad)?)
        }
        ("POST", ["cues"]) => Action::Cue(json::<NewCue>(request)?.draft().map_err(bad)?),
        ("PUT", ["set-list"]) => toml(request, caller, RUN_A_SET_LIST, |text| {
            Ok(Action::Set(SetCommand::Run(read_set_list(text)?.into())))
        })?,
        ("POST", ["set-list"]) => toml(request, caller, RUN_A_SET_LIST, |text| {
            Ok(Action::Set(SetCommand::Start(read_set_list(text)?.into())))
        })?,
        ("POST", ["set-list", "pause"]) => Action::Set(SetCommand::Pause),
        ("POST", ["set-list", "resume"]) => Action::Set(SetCommand::Resume),
        ("POST", ["set-list", "skip"]) => Action::Set(match request.parameter("item") {
            Some(item) => {
                SetCommand::SkipItem(item.parse().map_err(|_| bad("`item` is what GET /cues gave"))?)
            }
            None => SetCommand::Skip,
        }),
        ("DELETE", ["set-list"]) => Action::Set(SetCommand::Stop),
        // Only the operator's is tried, as for `toml` below.
        ("PUT", ["rules"]) => match caller {
            Caller::Operator => Action::Rules(module(&request.body, MOST_FOR_A_TRIAL)?),
            _ => Action::Note(calls::LOAD_THE_RULES.into()),
        },
        ("DELETE", ["rules"]) => Action::Rules(Default::default()),
        ("POST", ["notes"]) => Action::Note(json::<Note>(request)?.text),
        _ => return Err(Reply::text(404, "there is no such call; see /api/v1/openapi.yaml")),
    };
    Ok(calls::Request::Act(action))
}

/// Of the characters that a name may have, only this one is escaped by those who make URLs.
fn steward(name: &str) -> String {
    name.replace("%40", "@")
}

/// That of the venue which a new one was made from, or of the set list that is meant, if the caller says so.
pub fn version(asked: &calls::Request, request: &Request) -> Result<Option<u64>, Reply> {
    let path = match asked {
        calls::Request::Act(Action::Venue(_)) => "venue",
        calls::Request::Act(Action::Set(_)) => "cues",
        _ => return Ok(None),
    };
    let flaw = |_| bad(format_args!("`version` is what GET /{path} gave"));
    request.parameter("version").map(|it| it.parse().map_err(flaw)).transpose()
}

/// Only the operator's is read. The log will refuse anyone else, and needs only a `note` for its record.
fn toml(
    request: &Request,
    caller: Caller,
    note: &str,
    read: fn(&str) -> Result<Action, String>,
) -> Result<Action, Reply> {
    /// The parser keeps every flaw that it finds, which can take 250 times the memory of the text.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    if caller != Caller::Operator {
        return Ok(Action::Note(note.into()));
    }
    let text = text(request)?;
    let _turn = ONE_AT_A_TIME.lock();
    thread::scope(|scope| {
        let reader = thread::Builder::new().stack_size(TOML_STACK_BYTES);
        match reader.spawn_scoped(scope, || read(&text)) {
            Ok(reader) => reader.join().expect("reading does not panic").map_err(bad),
            Err(_) => Err(Reply::text(503, "this director is short of memory; try another")),
        }
    })
}

pub fn text(request: &Request) -> Result<String, Reply> {
    quayside_host::typed::decode(&request.body).map_err(bad)
}

fn read_venue(text: &str) -> Result<Action, String> {
    let venue = Venue::from_toml("the venue", text).map_err(|error| error.to_string())?;
    if venue != venue.without_terrain() {
        return Err(
            "a world's terrain cannot change; leave out [baked] to change its blocks and zones".into()
        );
    }
    Ok(Action::Venue(venue))
}

fn search(request: &Request, player: impl FnOnce(&str) -> Result<PlayerId, Reply>) -> Result<Search, Reply> {
    match ["name", "player", "number", "body"].map(|name| request.parameter(name)) {
        [None, None, None, None] => Ok(Search::From(from(request)?)),
        [Some(name), None, None, None] => Ok(Search::Name(name)),
        [None, Some(_), None, None] => Ok(Search::Player(player(IN_THE_QUERY)?)),
        [None, None, Some(number), None] => Ok(Search::Player(PlayerId(number.parse().map_err(bad)?))),
        [None, None, None, Some(id)] => Ok(Search::Body(BodyId(id.parse().map_err(bad)?))),
        _ => Err(bad("give one of `name`, `player`, `number` and `body`")),
    }
}

/// Where a page of a list begins.
fn from(request: &Request) -> Result<PlayerId, Reply> {
    let from = request.parameter("from").map_or(Ok(0), |number| number.parse());
    from.map(PlayerId).map_err(|_| bad("`from` is one more than the last `number` of the page before"))
}

fn player_id(segment: &str, request: &Request) -> Result<LoginId, Reply> {
    match request.parameter("player").filter(|_| segment == IN_THE_QUERY) {
        Some(id) => id.parse().map_err(bad),
        None => percent_decode_str(segment).decode_utf8().map_err(bad)?.parse().map_err(bad),
    }
}

/// No body is the same as `{}`.
fn json<T: DeserializeOwned>(request: &Request) -> Result<T, Reply> {
    serde_json::from_slice(if request.body.is_empty() { b"{}" } else { &request.body }).map_err(bad)
}

pub fn bad(flaw: impl Display) -> Reply {
    Reply::text(400, &format!("change the request: {flaw}"))
}

/// The limits on a module's shape refuse all that are known to compile slowly, and this any other. It counts processor time,
/// so a busy machine refuses no more than an idle one.
fn module(wasm: &[u8], most: Duration) -> Result<Module, Reply> {
    let began = processor_time();
    let module = quayside_rules::admit(wasm).map_err(|why| match why {
        NotAdmitted::Unfit(_) => bad(format_args!("the module {why}")),
        NotAdmitted::Host(_) => Reply::text(503, &format!("the module {why}")),
    })?;
    match processor_time().saturating_sub(began) {
        took if took > most => Err(bad(format_args!(
            "the module is refused: it took {took:.1?} to compile and try, and may take {most:.1?}; split its largest function"
        ))),
        _ => Ok(module),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_schema_has_every_call_and_no_other() {
        let (mut path, mut documented) = (String::new(), 0);
        for line in crate::api::SCHEMA.lines().skip_while(|line| *line != "paths:") {
            if let Some(new) = line.strip_prefix("  /") {
                path = new.trim_end_matches(':').replace(['{', '}'], "");
            } else if let Some(method) =
                ["get", "put", "post", "delete"].iter().find(|it| line == format!("    {it}:"))
                // It asks nothing of the log.
                && path != "events"
            {
                let request =
                    Request { method: method.to_uppercase().parse().unwrap(), ..Request::default() };
                assert!(
                    !read(&path, &request, Caller::Operator, None, &mut None)
                        .is_err_and(|it| it.status == 404),
                    "{method} {path}"
                );
                documented += 1;
            }
        }
        let rows = include_str!("requests.rs").lines().filter(|line| line.starts_with("        (\""));
        assert_eq!(documented, rows.count());
    }

    #[test]
    fn a_name_in_latin_1_is_refused_and_not_garbled() {
        let status = |query: &str| {
            let request = Request { query: query.into(), ..Request::default() };
            read("players", &request, Caller::Operator, None, &mut None).err().map(|it| it.status)
        };
        assert_eq!(["name=Jos%C3%A9", "name=Jos%E9"].map(status), [None, Some(400)]);
    }

    #[test]
    fn a_module_that_takes_too_long_to_compile_is_refused() {
        let admits = |most| super::module(quayside_rules::GAMES, most).is_ok();
        assert_eq!([std::time::Duration::ZERO, std::time::Duration::MAX].map(admits), [false, true]);
    }
}
