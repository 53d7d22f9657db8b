//! Stands in for an operator's login service: it gives a visitor any ticket that they ask for, and tells them the way in.

use std::time::Duration;

use quayside_host::clock::wall_time;
use quayside_host::{Config, keys};
use quayside_wire::{
    Area, BadProfile, MAX_LOOK_BYTES, MAX_NAME_BYTES, PlayerId, Profile, Ticket, TicketIssuer,
};
use quayside_world::{Bounds, Place, PlayerRole};
use serde::{Deserialize, Deserializer, de};
use serde_json::Value;
use subtle::ConstantTimeEq;

use super::{Reply, Request, Route};
use crate::admission::WayIn;

const TICKET_LASTS: Duration = Duration::from_secs(60 * 60);
/// Bots have the numbers below this.
const FIRST_VISITOR: u64 = 1 << 32;

pub struct BoxOffice {
    issuer: TicketIssuer,
    /// The way in is worked out for each visitor, as the gates' certificate changes.
    config: Config,
    landing: Bounds,
    /// Where performers come in.
    stage_door: Bounds,
    /// The address of the page that plays the broadcast.
    broadcast: Option<&'static str>,
    /// Without one it serves anybody.
    token: Option<String>,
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
        let issuer = keys::ticket_issuer(config)?;
        let stage_door = config.venue.zone("stage").unwrap_or(landing);
        Ok(BoxOffice { issuer, config: config.clone(), landing, stage_door, broadcast: None, token: None })
    }

    pub fn with_entrances(self, landing: Bounds, stage_door: Bounds) -> BoxOffice {
        BoxOffice { landing, stage_door, ..self }
    }

    pub fn with_broadcast(self, page: &'static str) -> BoxOffice {
        BoxOffice { broadcast: Some(page), ..self }
    }

    pub fn only_for_the_operator(self, token: &str) -> BoxOffice {
        BoxOffice { token: Some(token.into()), ..self }
    }

    fn admit(&self, request: &[u8]) -> Result<Reply, String> {
        let request = if request.is_empty() { b"{}" } else { request };
        let visitor: Visitor = serde_json::from_slice(request).map_err(|error| error.to_string())?;
        let is_asked = |role: &PlayerRole| role.name() == visitor.role.as_deref().unwrap_or("fan");
        let role =
            PlayerRole::ALL.into_iter().find(is_asked).ok_or("a role is fan, performer or spectator")?;
        let profile = Profile::new(role, &visitor.name, &visitor.look).map_err(in_a_visitors_words)?;
        let (zone, usual) =
            if role == PlayerRole::Performer { ("stage", self.stage_door) } else { ("pit", self.landing) };
        // A rectangle means its lowest floor.
        let is_upstairs = self.config.venue.zones.get(zone).is_some_and(|it| it.heights.bottom > 0);
        let usual = if is_upstairs { Area::Zone(zone.into()) } else { Area::Rect(usual) };
        let beside_anywhere = role == PlayerRole::Fan && visitor.area.is_none();
        let area =
            visitor.area.map_or(Ok(usual), |corners| self.config.venue.rect(&corners).map(Area::Rect))?;
        let player = PlayerId(FIRST_VISITOR + u64::from(visitor.number));
        let ticket = Ticket {
            profile,
            beside: visitor.beside.map(PlayerId),
            beside_anywhere,
            restyle: true,
            ..Ticket::new(player, area, wall_time() + TICKET_LASTS)
        };
        Ok(match WayIn::of(&self.config, ticket.expires) {
            Ok(way_in) => {
                let mut admission = serde_json::json!(way_in.admit(self.issuer.issue(&ticket)));
                self.broadcast.inspect(|&page| admission["broadcast"] = page.into());
                Reply::json(&admission)
            }
            Err(error) => {
                tracing::error!("{error:#}");
                Reply::text(500, "The gates' certificate cannot be read. The venue's log says why.")
            }
        })
    }
}

fn in_a_visitors_words(flaw: BadProfile) -> String {
    let too_long = |what, most| {
        format!("the {what} is too long. It may have {most} plain Latin letters, or fewer of others")
    };
    match flaw {
        BadProfile::LongName => too_long("name", MAX_NAME_BYTES),
        BadProfile::LongLook => too_long("look", MAX_LOOK_BYTES),
        other => other.to_string(),
    }
}

fn middle_third(Bounds { min, max }: Bounds) -> Bounds {
    let (x, y) = ((max.x - min.x) / 3, (max.y - min.y) / 3);
    Bounds { min: Place { x: min.x + x, y: min.y + y }, max: Place { x: max.x - x, y: max.y - y } }
}

impl Route for BoxOffice {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let refuse = |flaw| Reply::text(400, &format!("No ticket was given: {flaw}."));
        let is_ours = request.is_post() && request.path == "/api/admission";
        let is_shown = |token: &String| request.bearer().as_bytes().ct_eq(token.as_bytes()).into();
        is_ours.then(|| match self.token.as_ref().is_none_or(is_shown) {
            true => self.admit(&request.body).unwrap_or_else(refuse),
            false => Reply::text(401, "A ticket takes the token in this world's keys/operator.token."),
        })
    }
}
