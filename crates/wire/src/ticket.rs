//! Tickets: who may come in, where, and until when (P11).
//!
//! A ticket is a JSON Web Token signed with Ed25519 (`"alg": "EdDSA"`), so that an operator's login service
//! can issue one with any JWT library, and a gate holds nothing with which to forge one. Its claims are
//! `sub`, the player's number as a string; `exp`; and optionally `area`, a zone's name or a rectangle
//! `[x0, y0, x1, y1]` in metres; `role`, `name` and `look`; `beside`, a friend's number as a string; `nbf`; and `aud`.

use std::ops::RangeInclusive;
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
/// An old key and a new one. A forged ticket costs a gate a check for each.
pub const MAX_TICKET_KEYS: usize = 2;
/// A login service often sets `nbf` to the moment of issue, by a clock that may be a little ahead.
pub const NOT_BEFORE_LEEWAY: Duration = Duration::from_secs(3);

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
    #[error("the ticket is not valid yet; come back at its `nbf`")]
    NotYet,
    #[error("the ticket's `aud` does not name this venue; ask this venue's login service for one")]
    OtherAudience,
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
pub struct TicketIssuer {
    key: SigningKey,
    audience: Option<String>,
}

/// The public half of a key that signs tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketKey([u8; 32]);

impl TicketKey {
    /// Reads what `openssl pkey -pubout` writes.
    pub fn from_pem(pem: &str) -> Result<TicketKey, BadKey> {
        TicketChecker::from_pem(pem).map(|checker| TicketKey(checker.keys[0].to_bytes()))
    }

    pub fn to_bytes(self) -> [u8; 32] {
        self.0
    }
}

/// Its first bytes, which are enough to tell it from another.
impl std::fmt::Display for TicketKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// Checks tickets, and cannot make one.
#[derive(Clone, Debug)]
pub struct TicketChecker {
    keys: Vec<VerifyingKey>,
    key_in_file: TicketKey,
    audience: Option<String>,
    wall_offset_us: i64,
}

impl TicketIssuer {
    /// Outside of tests, `secret` must come from the operating system's source of randomness.
    pub fn from_secret(secret: [u8; 32]) -> TicketIssuer {
        TicketIssuer { key: SigningKey::from_bytes(&secret), audience: None }
    }

    /// Reads what `openssl genpkey -algorithm ed25519` writes.
    pub fn from_pem(pem: &str) -> Result<TicketIssuer, BadKey> {
        SigningKey::from_pkcs8_pem(pem)
            .map(|key| TicketIssuer { key, audience: None })
            .map_err(|_| BadKey("private"))
    }

    pub fn to_pem(&self) -> String {
        // Without the public half, because OpenSSL cannot read the form that has it.
        let key = KeypairBytes { secret_key: self.key.to_bytes(), public_key: None };
        key.to_pkcs8_pem(LineEnding::LF).expect("a key can be encoded").to_string()
    }

    /// Puts that in every ticket's `aud`.
    pub fn for_audience(self, audience: Option<String>) -> TicketIssuer {
        TicketIssuer { audience, ..self }
    }

    pub fn checker(&self) -> TicketChecker {
        TicketChecker::new(self.key.verifying_key()).for_audience(self.audience.clone())
    }

    pub fn issue(&self, ticket: &Ticket) -> String {
        let header = Header::empty().with_token_type("JWT");
        let claims = Claims::new(Written { aud: self.audience.clone(), ..Written::from(ticket) });
        Ed25519.token(&header, &claims, &self.key).expect("claims are plain JSON")
    }
}

impl TicketChecker {
    fn new(key: VerifyingKey) -> TicketChecker {
        TicketChecker {
            keys: vec![key],
            key_in_file: TicketKey(key.to_bytes()),
            audience: None,
            wall_offset_us: 0,
        }
    }

    /// Every ticket's `aud` must name it. Without one no ticket may have an `aud`, as RFC 7519 has it.
    pub fn for_audience(self, audience: Option<String>) -> TicketChecker {
        TicketChecker { audience, ..self }
    }

    /// The key that it was made with, whatever it has been rotated to since.
    pub fn key_in_file(&self) -> TicketKey {
        self.key_in_file
    }

    /// Accepts these keys from now on and no other, unless there are none. Returns whether that is a change.
    pub fn rotate_to(&mut self, keys: &[TicketKey]) -> bool {
        let had = self.keys.clone();
        let are_ours = keys.iter().map(|key| &key.0).eq(self.keys.iter().map(VerifyingKey::as_bytes));
        if !keys.is_empty() && !are_ours {
            self.keys = keys.iter().flat_map(|key| VerifyingKey::from_bytes(&key.0)).collect();
        }
        self.keys != had
    }

    /// Reads what `openssl pkey -pubout` writes.
    pub fn from_pem(pem: &str) -> Result<TicketChecker, BadKey> {
        VerifyingKey::from_public_key_pem(pem).map(TicketChecker::new).map_err(|_| BadKey("public"))
    }

    pub fn to_pem(&self) -> String {
        self.keys[0].to_public_key_pem(LineEnding::LF).expect("a key can be encoded")
    }

    /// A login service dates tickets by its wall clock. This is how far that is ahead of the times given to
    /// [`TicketChecker::check`].
    pub fn set_wall_offset(&mut self, micros: i64) {
        self.wall_offset_us = micros;
    }

    pub fn check(&self, token: &str, now: Time) -> Result<Ticket, BadTicket> {
        self.check_within(token, now..=now)
    }

    /// It need only be good at some moment of `span`.
    pub fn check_within(&self, token: &str, span: RangeInclusive<Time>) -> Result<Ticket, BadTicket> {
        if token.len() > MAX_TICKET_BYTES {
            return Err(BadTicket::TooLong);
        }
        let token = UntrustedToken::new(token).map_err(|_| BadTicket::Malformed)?;
        let mut verdicts = self.keys.iter().map(|key| Ed25519.validator::<Read>(key).validate(&token));
        let token = match verdicts.find(|verdict| !matches!(verdict, Err(ValidationError::InvalidSignature)))
        {
            Some(Ok(token)) => token,
            Some(Err(ValidationError::MalformedClaims(_))) => return Err(BadTicket::Malformed),
            _ => return Err(BadTicket::Forged),
        };
        let claims = token.claims();
        let expiry = claims.expiration.ok_or(BadTicket::Malformed)?;
        let expires = Time(u64::try_from(expiry.timestamp_micros()).unwrap_or(0));
        if expires.0 <= span.start().0.saturating_add_signed(self.wall_offset_us) {
            return Err(BadTicket::Expired);
        }
        let latest = (*span.end() + NOT_BEFORE_LEEWAY).0.saturating_add_signed(self.wall_offset_us);
        if claims
            .not_before
            .is_some_and(|start| u64::try_from(start.timestamp_micros()).unwrap_or(0) > latest)
        {
            return Err(BadTicket::NotYet);
        }
        let Read { sub, aud, area, who } = &claims.custom;
        match (&self.audience, aud) {
            (None, None) => {}
            (Some(ours), Some(Audience::One(one))) if one == ours => {}
            (Some(ours), Some(Audience::Many(many))) if many.contains(ours) => {}
            _ => return Err(BadTicket::OtherAudience),
        }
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
    aud: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    area: Option<AreaClaim>,
    #[serde(flatten)]
    who: WhoClaims,
}

/// The JWT library takes `exp` and `nbf` for itself.
#[derive(Deserialize)]
struct Read {
    sub: String,
    aud: Option<Audience>,
    area: Option<AreaClaim>,
    #[serde(flatten)]
    who: WhoClaims,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Many(Vec<String>),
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
        Written { sub: ticket.player.0.to_string(), exp, aud: None, area, who: WhoClaims::of(ticket) }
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
mod tests;
