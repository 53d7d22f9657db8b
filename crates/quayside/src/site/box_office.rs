//! Stands in for an operator's login service: it gives anybody a ticket, and tells them the way in.

use std::time::Duration;

use quayside_server::recorder::wall_time;
use quayside_server::{Config, keys};
use quayside_wire::{Area, PlayerId, Profile, Ticket, TicketIssuer};
use quayside_world::{Bounds, Place, PlayerRole, Venue};
use serde::{Deserialize, Deserializer, de};
use serde_json::Value;

use super::{Reply, Request, Route};
use crate::admission::WayIn;

const TICKET_LASTS: Duration = Duration::from_secs(60 * 60);
/// Bots have the numbers below this.
const FIRST_VISITOR: u64 = 1 << 32;

pub struct BoxOffice {
    issuer: TicketIssuer,
    way_in: WayIn,
    venue: Venue,
    landing: Bounds,
    /// Where performers come in.
    stage_door: Bounds,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Visitor {
    /// Chosen by the page, which keeps it so as to come back to the same body.
    number: u32,
    /// Where to come in, in metres.
    area: Option<Vec<f64>>,
    role: Option<String>,
    name: String,
    look: String,
    /// A friend's number as a player.
    #[serde(deserialize_with = "number_or_text")]
    beside: Option<u64>,
}

/// The page sends a large number as text.
fn number_or_text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    let text = |given| if let Value::String(text) = given { text } else { given.to_string() };
    Option::deserialize(from)?.map(|given| text(given).parse().map_err(de::Error::custom)).transpose()
}

impl BoxOffice {
    /// Visitors come in at the middle of the zone "pit", if there is one.
    pub fn new(config: &Config) -> anyhow::Result<BoxOffice> {
        let landing = config.venue.zone("pit").map_or(config.venue.bounds(), middle_third);
        let (issuer, venue) = (keys::ticket_issuer(config)?, config.venue.clone());
        let stage_door = venue.zone("stage").unwrap_or(landing);
        Ok(BoxOffice { issuer, way_in: WayIn::of(config)?, venue, landing, stage_door })
    }

    pub fn with_entrances(self, landing: Bounds, stage_door: Bounds) -> BoxOffice {
        BoxOffice { landing, stage_door, ..self }
    }

    fn admit(&self, request: &[u8]) -> Result<Reply, String> {
        let request = if request.is_empty() { b"{}" } else { request };
        let visitor: Visitor = serde_json::from_slice(request).map_err(|error| error.to_string())?;
        let is_asked = |role: &PlayerRole| role.name() == visitor.role.as_deref().unwrap_or("fan");
        let role =
            PlayerRole::ALL.into_iter().find(is_asked).ok_or("a role is fan, performer or spectator")?;
        let profile = Profile::new(role, &visitor.name, &visitor.look).map_err(|flaw| flaw.to_string())?;
        let usual = match role {
            PlayerRole::Performer => self.stage_door,
            _ if visitor.beside.is_some() => self.venue.bounds(),
            _ => self.landing,
        };
        let area = visitor.area.map_or(Ok(usual), |corners| self.venue.rect(&corners))?;
        let player = PlayerId(FIRST_VISITOR + u64::from(visitor.number));
        let ticket = Ticket {
            profile,
            beside: visitor.beside.map(PlayerId),
            ..Ticket::new(player, Area::Rect(area), wall_time() + TICKET_LASTS)
        };
        Ok(Reply::json(&self.way_in.admit(self.issuer.issue(&ticket))))
    }
}

fn middle_third(Bounds { min, max }: Bounds) -> Bounds {
    let (x, y) = ((max.x - min.x) / 3, (max.y - min.y) / 3);
    Bounds { min: Place { x: min.x + x, y: min.y + y }, max: Place { x: max.x - x, y: max.y - y } }
}

impl Route for BoxOffice {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let refuse = |flaw| Reply::text(400, &format!("Change the request: {flaw}."));
        let is_ours = request.is_post() && request.path == "/api/admission";
        is_ours.then(|| self.admit(&request.body).unwrap_or_else(refuse))
    }
}
