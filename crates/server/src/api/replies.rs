//! The JSON that the API answers with. A `player` is an id, and their `number` is what other players know them by.
//! Numbers are strings, as they may not fit a double.

use quayside_cluster::protocol::calls::{self, CallError, CallRecord, Found, Obstacle};
use quayside_cluster::protocol::lineage::ClusterId;
use quayside_cluster::protocol::set_list::BadSetList;
use quayside_host::http::Reply;
use quayside_store::feed::record::Record;
use quayside_wire::Numbering;
use serde::{Deserialize, Serialize};

use super::cues::Programme;
use super::queue::Queue;

/// The status of a read that may show calls which are not confirmed.
pub const UNCONFIRMED_READ: u16 = 203;
pub(super) const NOT_CONFIRMED: &str = "but not confirmed: no shard or archive can write to its disk, so it would be lost \
    if the control group's disks went back. See `quayside status`, and then make the call again";
pub(super) const NOT_STORED: &str = "but not confirmed: the store does not have it yet, so a restore would put the show \
    back on air. See `quayside status`, and then make the call again";

/// What a newcomer would meet now.
#[derive(Debug, Serialize, Deserialize)]
pub struct Doors {
    pub open: bool,
    pub obstacles: Vec<Obstacle>,
    pub words: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DoorsSet {
    #[serde(flatten)]
    pub call: Record,
    /// None if the log has not said.
    pub doors: Option<Doors>,
}

impl From<Vec<Obstacle>> for Doors {
    fn from(obstacles: Vec<Obstacle>) -> Doors {
        let reasons = Vec::from_iter(obstacles.iter().map(Obstacle::to_string)).join("; and ");
        let words = match obstacles[..] {
            [] => "The doors are open.".into(),
            [Obstacle::Closed] => "The doors are closed.".into(),
            [Obstacle::Queue] => "The doors are open. Those in the queue get in first.".into(),
            _ if obstacles.iter().all(|it| {
                matches!(it, Obstacle::OverloadedGate | Obstacle::FullArea | Obstacle::RulesFull)
            }) =>
            {
                format!("Some newcomers do not get in: {reasons}.")
            }
            _ => format!("Newcomers do not get in: {reasons}."),
        };
        Doors { open: obstacles.is_empty(), obstacles, words }
    }
}

pub(super) fn doors_set(call: &CallRecord, now: Option<calls::Reply>) -> Reply {
    let doors = if let Some(calls::Reply::Doors(obstacles)) = now { Some(obstacles.into()) } else { None };
    Reply::json(&DoorsSet { call: call.into(), doors })
}

/// It is a 503, so that a caller's program does what it does for any action that may not last: it sends it again.
pub(super) fn unconfirmed(refused: Option<CallError>) -> Reply {
    let outcome = refused.map_or("in force".into(), |why| format!("refused ({why})"));
    Reply::text(503, &format!("this call is {outcome}, {NOT_CONFIRMED}"))
}

pub(super) fn unstored() -> Reply {
    Reply::text(503, &format!("this call is in force, {NOT_STORED}"))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Me {
    pub name: String,
    pub operator: bool,
    pub cluster: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Player {
    pub player: String,
    pub number: String,
    pub body: u32,
    pub name: String,
    pub since: u64,
    pub cluster: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CurrentVenue {
    pub version: String,
    /// Without its terrain.
    pub toml: String,
}

pub(super) fn write(reply: calls::Reply, cluster: Option<ClusterId>, numbering: Option<Numbering>) -> Reply {
    let record = |call: &CallRecord| Record::numbered(call, numbering);
    let cluster = cluster.map(|it| it.to_string());
    let player = |Found { player, login, body, name, since }| Player {
        player: player.id(login.as_ref()).as_str().into(),
        number: Numbering::publish(numbering, player).0.to_string(),
        body: body.0,
        name,
        since: since.0,
        cluster: cluster.clone(),
    };
    match reply {
        calls::Reply::Done(call) => Reply::json(&record(&call)),
        calls::Reply::Me(name) | calls::Reply::Maker(name) => {
            Reply::json(&Me { operator: name == calls::OPERATOR, name, cluster })
        }
        // Lists are paged by their players' public numbers.
        calls::Reply::Players(_) | calls::Reply::Calls(_) if numbering.is_none() => just_started(),
        calls::Reply::Players(found) => Reply::json(&Vec::from_iter(found.into_iter().map(player))),
        calls::Reply::Calls(calls) => Reply::json(&Vec::from_iter(calls.iter().map(record))),
        calls::Reply::Cues(tick, sheet, version) => Reply::json(&Programme::of(tick, &sheet, version)),
        calls::Reply::Venue(venue) => Reply::json(&CurrentVenue {
            version: calls::venue_version(&venue).to_string(),
            toml: venue.to_toml(),
        }),
        calls::Reply::TicketKeys(keys) => {
            Reply::json(&Vec::from_iter(keys.iter().map(|key| hex::encode(key.to_bytes()))))
        }
        calls::Reply::Doors(obstacles) => Reply::json(&Doors::from(obstacles)),
        calls::Reply::Queue(figures) => Reply::json(&Queue::from(figures)),
        // No request asks for it.
        calls::Reply::Rules(..) => Reply::json(&()),
        calls::Reply::Stewards(names) => Reply::json(&names),
    }
}

pub(super) fn just_started() -> Reply {
    Reply::text(503, "this director has only just started; try again")
}

pub(super) fn refusal(error: CallError) -> Reply {
    let status = match error {
        CallError::UnknownCaller => 401,
        CallError::NotAllowed => 403,
        CallError::NoSuchSteward | CallError::NotInside => 404,
        CallError::TokenTaken
        | CallError::ListFull
        | CallError::IdTaken
        | CallError::Set(BadSetList::OneRuns)
        | CallError::Overtaken
        | CallError::NoRules
        | CallError::RulesHalted
        | CallError::TooManyCuesHeld
        | CallError::HeldUp => 409,
        CallError::VenueChanged | CallError::Set(BadSetList::OtherList) => 412,
        CallError::NoVersion => 428,
        _ => 400,
    };
    Reply::text(status, &error.to_string())
}
