//! Tickets: who may come in, where, and until when (P11).
//!
//! A ticket is a JSON Web Token signed with Ed25519 (`"alg": "EdDSA"`), so that an operator's login service
//! can issue one with any JWT library, and a gate holds nothing with which to forge one. Its claims are
//! `sub`, the player's number as a string; `exp`; and optionally `area`, a zone's name or a rectangle
//! `[x0, y0, x1, y1]` in metres; `role`, `name` and `look`; and `beside`, a friend's number as a string.

use std::time::Duration;

use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use ed25519_dalek::pkcs8::{
    DecodePrivateKey, DecodePublicKey, EncodePrivateKey, EncodePublicKey, KeypairBytes,
};
use ed25519_dalek::{SigningKey, VerifyingKey};
use jwt_compact::alg::Ed25519;
use jwt_compact::{AlgorithmExt, Claims, Header, UntrustedToken, ValidationError};
use quayside_world::{Bounds, PlayerRole, metres};
use serde::{Deserialize, Serialize};

use crate::{BadProfile, PlayerId, Profile, Time};

/// The longest ticket that a gate reads. It has to fit a datagram.
pub const MAX_TICKET_BYTES: usize = 900;

/// What a valid ticket says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub player: PlayerId,
    pub area: Area,
    /// Tickets keep this in whole seconds, rounded down. It bounds coming in, not staying.
    pub expires: Time,
    pub profile: Profile,
    /// A friend to arrive next to, as far as the area allows.
    pub beside: Option<PlayerId>,
}

impl Ticket {
    /// When a ticket says that it expires, unchecked: for its holder, who has no key to check it with.
    pub fn expiry_of(token: &str) -> Option<Time> {
        let claims = UntrustedToken::new(token).ok()?.deserialize_claims_unchecked::<Read>().ok()?;
        claims.expiration?.timestamp_micros().try_into().ok().map(Time)
    }

    /// For a fan with no name.
    pub fn new(player: PlayerId, area: Area, expires: Time) -> Ticket {
        Ticket { player, area, expires, profile: Profile::default(), beside: None }
    }
}

/// Where a ticket lets its holder in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Area {
    Anywhere,
    Zone(String),
    Rect(Bounds),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTicket {
    #[error("the ticket is not a JWT with the claims `sub` and `exp`; ask the login service for a new one")]
    Malformed,
    #[error("the ticket was not signed with this venue's key; ask this venue's login service for one")]
    Forged,
    #[error("the ticket has expired; ask the login service for a new one")]
    Expired,
    #[error(
        "the ticket is longer than {MAX_TICKET_BYTES} bytes; have the login service leave some claims out"
    )]
    TooLong,
    #[error("the ticket cannot be used: {0}")]
    Profile(#[from] BadProfile),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not an Ed25519 {0} key in PEM form")]
pub struct BadKey(&'static str);

/// Signs tickets. Only the login service needs this.
#[derive(Clone, Debug)]
pub struct TicketIssuer(SigningKey);

/// Checks tickets, and cannot make one.
#[derive(Clone, Debug)]
pub struct TicketChecker {
    key: VerifyingKey,
    wall_offset_us: i64,
}

impl TicketIssuer {
    /// Outside of tests, `secret` must come from the operating system's source of randomness.
    pub fn from_secret(secret: [u8; 32]) -> TicketIssuer {
        TicketIssuer(SigningKey::from_bytes(&secret))
    }

    /// Reads what `openssl genpkey -algorithm ed25519` writes.
    pub fn from_pem(pem: &str) -> Result<TicketIssuer, BadKey> {
        SigningKey::from_pkcs8_pem(pem).map(TicketIssuer).map_err(|_| BadKey("private"))
    }

    pub fn to_pem(&self) -> String {
        // Without the public half, because OpenSSL cannot read the form that has it.
        let key = KeypairBytes { secret_key: self.0.to_bytes(), public_key: None };
        key.to_pkcs8_pem(LineEnding::LF).expect("a key can be encoded").to_string()
    }

    pub fn checker(&self) -> TicketChecker {
        TicketChecker::new(self.0.verifying_key())
    }

    pub fn issue(&self, ticket: &Ticket) -> String {
        let header = Header::empty().with_token_type("JWT");
        Ed25519.token(&header, &Claims::new(Written::from(ticket)), &self.0).expect("claims are plain JSON")
    }
}

impl TicketChecker {
    fn new(key: VerifyingKey) -> TicketChecker {
        TicketChecker { key, wall_offset_us: 0 }
    }

    /// Reads what `openssl pkey -pubout` writes.
    pub fn from_pem(pem: &str) -> Result<TicketChecker, BadKey> {
        VerifyingKey::from_public_key_pem(pem).map(TicketChecker::new).map_err(|_| BadKey("public"))
    }

    pub fn to_pem(&self) -> String {
        self.key.to_public_key_pem(LineEnding::LF).expect("a key can be encoded")
    }

    /// A login service dates tickets by its wall clock. This is how far that is ahead of the times given to
    /// [`TicketChecker::check`].
    pub fn set_wall_offset(&mut self, micros: i64) {
        self.wall_offset_us = micros;
    }

    pub fn check(&self, token: &str, now: Time) -> Result<Ticket, BadTicket> {
        if token.len() > MAX_TICKET_BYTES {
            return Err(BadTicket::TooLong);
        }
        let token = UntrustedToken::new(token).map_err(|_| BadTicket::Malformed)?;
        let token = Ed25519.validator::<Read>(&self.key).validate(&token).map_err(|error| match error {
            ValidationError::MalformedClaims(_) => BadTicket::Malformed,
            _ => BadTicket::Forged,
        })?;
        let claims = token.claims();
        let expiry = claims.expiration.ok_or(BadTicket::Malformed)?;
        let expires = Time(u64::try_from(expiry.timestamp_micros()).unwrap_or(0));
        if expires.0 <= now.0.saturating_add_signed(self.wall_offset_us) {
            return Err(BadTicket::Expired);
        }
        let Read { sub, area, who } = &claims.custom;
        Ok(Ticket {
            player: player_named(sub)?,
            area: area.clone().into(),
            expires,
            profile: who.profile()?,
            beside: who.beside.as_deref().map(player_named).transpose()?,
        })
    }
}

fn player_named(number: &str) -> Result<PlayerId, BadTicket> {
    number.parse().map(PlayerId).map_err(|_| BadTicket::Malformed)
}

#[derive(Serialize)]
struct Written {
    sub: String,
    exp: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    area: Option<AreaClaim>,
    #[serde(flatten)]
    who: WhoClaims,
}

/// The JWT library takes `exp` for itself.
#[derive(Deserialize)]
struct Read {
    sub: String,
    area: Option<AreaClaim>,
    #[serde(flatten)]
    who: WhoClaims,
}

#[derive(Serialize, Deserialize)]
struct WhoClaims {
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    look: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    beside: Option<String>,
}

impl WhoClaims {
    fn of(Ticket { profile: Profile { role, name, look }, beside, .. }: &Ticket) -> WhoClaims {
        let claim = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        WhoClaims {
            role: (*role != PlayerRole::Fan).then(|| role.name().to_owned()),
            name: claim(name),
            look: claim(look),
            beside: beside.map(|friend| friend.0.to_string()),
        }
    }

    fn profile(&self) -> Result<Profile, BadProfile> {
        let role = self.role.as_deref().map(str::parse).transpose().map_err(|_| BadProfile::UnknownRole)?;
        let [name, look] = [&self.name, &self.look].map(|claim| claim.as_deref().unwrap_or_default());
        Profile::new(role.unwrap_or_default(), name, look)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
enum AreaClaim {
    Zone(String),
    Rect([f64; 4]),
}

impl From<&Ticket> for Written {
    fn from(ticket: &Ticket) -> Written {
        /// The last second of the year 9999, past which JWT libraries disagree.
        const LAST_EXPIRY_S: u64 = 253_402_300_799;
        let area = match &ticket.area {
            Area::Anywhere => None,
            Area::Zone(name) => Some(AreaClaim::Zone(name.clone())),
            Area::Rect(Bounds { min, max }) => {
                Some(AreaClaim::Rect([min.x, min.y, max.x, max.y].map(metres)))
            }
        };
        let exp = Duration::from_micros(ticket.expires.0).as_secs().min(LAST_EXPIRY_S);
        Written { sub: ticket.player.0.to_string(), exp, area, who: WhoClaims::of(ticket) }
    }
}

impl From<Option<AreaClaim>> for Area {
    fn from(claim: Option<AreaClaim>) -> Area {
        match claim {
            None => Area::Anywhere,
            Some(AreaClaim::Zone(name)) => Area::Zone(name),
            Some(AreaClaim::Rect(rect)) => Area::Rect(Bounds::from_metres(rect)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(1_800_000_000_000_000);

    fn ticket(area: Area) -> Ticket {
        Ticket::new(PlayerId(u64::MAX), area, NOW + Duration::from_secs(60))
    }

    #[test]
    fn a_ticket_says_what_was_issued_until_it_expires() {
        let issuer = TicketIssuer::from_pem(&TicketIssuer::from_secret([1; 32]).to_pem()).unwrap();
        let checker = TicketChecker::from_pem(&issuer.checker().to_pem()).unwrap();
        let rect = Area::Rect(Bounds::from_metres([0.1, 2.0, 3000.7, 4.0]));
        for ticket in [Area::Anywhere, Area::Zone("pit".into()), rect].map(ticket) {
            let token = issuer.issue(&ticket);
            assert_eq!(checker.check(&token, ticket.expires), Err(BadTicket::Expired));
            assert_eq!(checker.check(&token, NOW), Ok(ticket));
        }
        let for_ever = Ticket { expires: Time::NEVER, ..ticket(Area::Anywhere) };
        assert!(checker.check(&issuer.issue(&for_ever), NOW).is_ok());
    }

    #[test]
    fn a_ticket_says_who_its_holder_is_unless_that_is_too_long_or_unprintable() {
        let issuer = TicketIssuer::from_secret([1; 32]);
        let check = |name: &str, look: &str| {
            let profile = Profile { role: PlayerRole::Performer, name: name.into(), look: look.into() };
            let ticket = Ticket { profile, beside: Some(PlayerId(u64::MAX)), ..ticket(Area::Anywhere) };
            issuer.checker().check(&issuer.issue(&ticket), NOW).map(|read| read == ticket)
        };
        assert_eq!(check(&"é".repeat(24), &"\"".repeat(64)), Ok(true));
        assert_eq!(check(&"é".repeat(25), ""), Err(BadProfile::LongName.into()));
        assert_eq!(check("", &"x".repeat(65)), Err(BadProfile::LongLook.into()));
        assert_eq!(check("\x1b[2J", ""), Err(BadProfile::ControlCharacter.into()));
        assert_eq!(check(&"x".repeat(900), ""), Err(BadTicket::TooLong));
    }

    #[test]
    fn a_ticket_signed_by_node_with_a_key_from_openssl_is_good() {
        let key = "-----BEGIN PUBLIC KEY-----\n\
                   MCowBQYDK2VwAyEAz0CXqDaynmxKJmIDPyZiEGJe8QKmhPIzuYc/PeV+YR0=\n\
                   -----END PUBLIC KEY-----\n";
        let token = "eyJhbGciOiJFZERTQSJ9.\
                     eyJzdWIiOiI0MiIsImV4cCI6MTgwMDAwMDA2MCwiaWF0IjoxODAwMDAwMDAwLCJhcmVhIjpbMSwyLDMuNSw0XX0.\
                     1JN8aRo2Nx1kLONxNipbmaI3L2wIllf-ef0sw_soxlMk3omPft1VFBkIYUfyO1UQbdGcwAXXQaLr1WFJio4aAw";
        let area = Area::Rect(Bounds::from_metres([1.0, 2.0, 3.5, 4.0]));
        let expected = Ticket { player: PlayerId(42), ..ticket(area) };
        assert_eq!(TicketChecker::from_pem(key).unwrap().check(token, NOW), Ok(expected));
    }

    #[test]
    fn a_ticket_that_is_foreign_altered_or_unsigned_lets_nobody_in() {
        let issuer = TicketIssuer::from_secret([1; 32]);
        let check = |token: &str| issuer.checker().check(token, NOW);
        let token = issuer.issue(&ticket(Area::Anywhere));

        assert_eq!(
            check(&TicketIssuer::from_secret([2; 32]).issue(&ticket(Area::Anywhere))),
            Err(BadTicket::Forged)
        );
        let claims = token.split('.').nth(1).unwrap();
        // The header is {"alg":"none"}.
        assert_eq!(check(&format!("eyJhbGciOiJub25lIn0.{claims}.")), Err(BadTicket::Forged));
        for at in 0..token.len() {
            let mut altered = token.clone();
            altered.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
            assert!(check(&altered).is_err() && check(&token[..at]).is_err(), "at byte {at}");
        }
    }
}
