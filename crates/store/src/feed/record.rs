//! An operator's call as JSON, in the feed and in the API's replies.

use quayside_cluster::protocol::calls::CallRecord;
use quayside_wire::Numbering;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub tick: u64,
    pub by: String,
    pub action: String,
    pub player: Option<String>,
    pub number: Option<String>,
    pub body: Option<u32>,
    pub name: String,
    pub cue: Option<GivenCue>,
    pub refused: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GivenCue {
    pub number: u64,
    pub tick: u64,
}

impl Record {
    /// With the public number of the player whom it names.
    pub fn numbered(call: &CallRecord, numbering: Option<Numbering>) -> Record {
        let number = call.action.player().zip(numbering).map(|(player, it)| it.public_number(player));
        Record { number: number.map(|it| it.0.to_string()), ..call.into() }
    }
}

impl From<&CallRecord> for Record {
    fn from(call: &CallRecord) -> Record {
        Record {
            tick: call.tick.0,
            by: call.by.clone(),
            action: call.words(),
            player: call.action.player().map(|player| player.id(call.login.as_ref()).as_str().into()),
            number: None,
            body: call.body.map(|body| body.0),
            name: call.name.clone(),
            cue: call.cue.map(|(number, tick)| GivenCue { number: number.0, tick: tick.0 }),
            refused: call.refused.map(|error| error.to_string()),
        }
    }
}
