//! The JSON that the API answers with. Players' numbers are strings, as they may not fit a double.

use quayside_cluster::protocol::calls::{self, CallError, CallRecord, Found};
use serde::{Deserialize, Serialize};

use super::cues::Programme;
use crate::http::Reply;

#[derive(Debug, Serialize, Deserialize)]
pub struct Me {
    pub name: String,
    pub operator: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Player {
    pub player: String,
    pub body: u32,
    pub name: String,
    pub since: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub tick: u64,
    pub by: String,
    pub action: String,
    pub player: Option<String>,
    pub body: Option<u32>,
    pub cue: Option<GivenCue>,
    pub refused: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GivenCue {
    pub number: u64,
    pub tick: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CurrentVenue {
    pub version: String,
    /// Without its terrain.
    pub toml: String,
}

impl From<&CallRecord> for Record {
    fn from(call: &CallRecord) -> Record {
        Record {
            tick: call.tick.0,
            by: call.by.clone(),
            action: call.action.to_string(),
            player: call.action.player().map(|player| player.0.to_string()),
            body: call.body.map(|body| body.0),
            cue: call.cue.map(|(number, tick)| GivenCue { number: number.0, tick: tick.0 }),
            refused: call.refused.map(|error| error.to_string()),
        }
    }
}

pub(super) fn write(reply: calls::Reply) -> Reply {
    let player = |Found { player, body, name, since }| Player {
        player: player.0.to_string(),
        body: body.0,
        name,
        since: since.0,
    };
    match reply {
        calls::Reply::Done(call) => Reply::json(&Record::from(&call)),
        calls::Reply::Me(name) => Reply::json(&Me { operator: name == calls::OPERATOR, name }),
        calls::Reply::Players(found) => Reply::json(&Vec::from_iter(found.into_iter().map(player))),
        calls::Reply::Calls(calls) => Reply::json(&Vec::from_iter(calls.iter().map(Record::from))),
        calls::Reply::Cues(tick, sheet) => Reply::json(&Programme::of(tick, &sheet)),
        calls::Reply::Venue(venue) => Reply::json(&CurrentVenue {
            version: calls::venue_version(&venue).to_string(),
            toml: venue.to_toml(),
        }),
        calls::Reply::TicketKeys(keys) => {
            Reply::json(&Vec::from_iter(keys.iter().map(|key| hex::encode(key.to_bytes()))))
        }
        calls::Reply::Stewards(names) => Reply::json(&names),
    }
}

pub(super) fn refusal(error: CallError) -> Reply {
    let status = match error {
        CallError::UnknownCaller => 401,
        CallError::NotAllowed => 403,
        CallError::NoSuchSteward | CallError::NotInside => 404,
        CallError::TokenTaken
        | CallError::ListFull
        | CallError::IdTaken
        | CallError::Overtaken
        | CallError::HeldUp => 409,
        CallError::VenueChanged => 412,
        _ => 400,
    };
    Reply::text(status, &error.to_string())
}
