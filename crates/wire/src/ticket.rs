//! Tickets: who may come in, where, and until when (P11).
//!
//! A ticket is a JSON Web Token signed with Ed25519 (`"alg": "EdDSA"` or `"Ed25519"`), so that an operator's login service
//! can issue one with any JWT library, and a gate holds nothing with which to forge one. Its claims are
//! `sub`, the player's id; `exp`; and optionally `area`, a zone's name or a rectangle
//! `[x0, y0, x1, y1]` in metres; `role`, `passes`, `name` and `look`; `beside`, a friend's id, or `beside_number`; `may_find`;
//! `priority`; `nbf`; and `aud`.

mod key_file;
mod may_find;
mod token;

use std::ops::RangeInclusive;
use std::time::Duration;

use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use ed25519_dalek::pkcs8::{
    DecodePrivateKey, DecodePublicKey, EncodePrivateKey, EncodePublicKey, KeypairBytes,
};
use ed25519_dalek::{SigningKey, VerifyingKey};
use jwt_compact::alg::Ed25519;
use jwt_compact::{AlgorithmExt, Claims, Header};
use quayside_world::{Bounds, Passes, PlayerRole, metres};
use serde::{Deserialize, Serialize};

pub use self::key_file::BadKey;
pub use self::may_find::MayFind;
use self::token::{A_DATE, AN_ID, Members, Token};
use crate::{BadProfile, LoginId, Numbering, PlayerId, Profile, Time};

/// The longest ticket that a gate reads. It has to fit a datagram.
pub const MAX_TICKET_BYTES: usize = 900;
/// An old key and a new one. A forged ticket costs a gate a check for each.
pub const MAX_TICKET_KEYS: usize = 2;
/// A login service often sets `nbf` to the moment of issue, by a clock that may be a little ahead.
pub const NOT_BEFORE_LEEWAY: Duration = Duration::from_secs(3);

/// What a valid ticket says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// An issuer ignores this if the profile has a `login`, as only the venue can number that.
    pub player: PlayerId,
    pub area: Area,
    /// Tickets keep this in whole seconds, rounded down. It bounds coming in, and a performer's staying.
    pub expires: Time,
    pub profile: Profile,
    /// The public number of a friend to arrive next to, as far as the area allows.
    pub beside: Option<PlayerId>,
    /// That friend's id, if the ticket names them by it and not by their number.
    pub beside_login: Option<LoginId>,
    /// Arrive next to that friend wherever they are. The area is then for when they are not in.
    pub beside_anywhere: bool,
    /// A body of this player's that has another name or look is exchanged for a new one, as for another role.
    pub restyle: bool,
    /// In the queue, a higher one goes before all lower ones.
    pub priority: u8,
    pub may_find: MayFind,
}

impl Ticket {
    /// When a ticket says that it expires, unchecked: for its holder, who has no key to check it with.
    pub fn expiry_of(token: &str) -> Option<Time> {
        Token::split(token).ok()?.unverified_claims().ok()?.date("exp").ok()?
    }

    /// Likewise the role that it says.
    pub fn role_of(token: &str) -> Option<PlayerRole> {
        let role = Token::split(token).ok()?.unverified_claims().ok()?.text("role").ok()?;
        role.map_or(Some(PlayerRole::default()), |role| role.parse().ok())
    }

    /// As much of a ticket as a gate needs. One that is too long still is, but now fits a datagram, and so is told that.
    pub fn clip(token: &str) -> &str {
        let token = token.trim();
        &token[..token.ceil_char_boundary(MAX_TICKET_BYTES + 1)]
    }

    /// For a fan with no name.
    pub fn new(player: PlayerId, area: Area, expires: Time) -> Ticket {
        Ticket {
            player,
            area,
            expires,
            profile: Profile::default(),
            beside: None,
            beside_login: None,
            beside_anywhere: false,
            restyle: false,
            priority: 0,
            may_find: MayFind::default(),
        }
    }
}

/// Where a ticket lets its holder in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Area {
    Anywhere,
    Zone(String),
    Rect(Bounds),
    /// On the floor that is within a step of this height. Only a steward's move names one: a ticket keeps just the rectangle.
    Floor(Bounds, i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTicket {
    #[error(
        "the ticket is not a JWT: a JSON header, JSON claims and a signature, in unpadded base64url with dots between"
    )]
    Malformed,
    #[error("the ticket has no `{name}`, which should be {should_be}")]
    Missing { name: &'static str, should_be: &'static str },
    #[error("the ticket's `{name}` should be {should_be}")]
    Wrong { name: &'static str, should_be: &'static str },
    /// No fault of the ticket's. Its holder is told nothing, and shows it again.
    #[error("the world has yet to draw the key that it numbers players with")]
    NoNumbering,
    #[error("the ticket was not signed with this venue's key; ask this venue's login service for one")]
    Forged,
    #[error(
        "the venue no longer accepts the key that signed this ticket; ask the login service for a new one"
    )]
    KeyDropped,
    #[error("the ticket's `alg` is not EdDSA or Ed25519; have the login service sign with its Ed25519 key")]
    OtherAlgorithm,
    #[error("the ticket's header has a `{0}` that gates do not know; have the login service leave it out")]
    UnknownHeader(&'static str),
    #[error(
        "the ticket has expired: its `exp`, in seconds since 1970, has passed; ask the login service for a new one"
    )]
    Expired,
    #[error("the ticket is not valid yet; come back at its `nbf`")]
    NotYet,
    #[error(
        "the ticket's `aud` does not name this venue: it should have the `audience` of cluster.toml, or be left out if there is none"
    )]
    OtherAudience,
    #[error(
        "the ticket is longer than {MAX_TICKET_BYTES} bytes; have the login service leave some claims out"
    )]
    TooLong,
    #[error("the ticket cannot be used: {0}")]
    Profile(#[from] BadProfile),
}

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
    numbering: Option<Numbering>,
}

impl TicketIssuer {
    /// Outside of tests, `secret` must come from the operating system's source of randomness.
    pub fn from_secret(secret: [u8; 32]) -> TicketIssuer {
        TicketIssuer { key: SigningKey::from_bytes(&secret), audience: None }
    }

    /// Reads what `openssl genpkey -algorithm ed25519` writes.
    pub fn from_pem(pem: &str) -> Result<TicketIssuer, BadKey> {
        let key = key_file::read(pem, "private", |der| SigningKey::from_pkcs8_der(der).ok())?;
        Ok(TicketIssuer { key, audience: None })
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
            numbering: None,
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

    pub fn accepts(&self, key: TicketKey) -> bool {
        self.keys.iter().any(|ours| *ours.as_bytes() == key.0)
    }

    /// Reads what `openssl pkey -pubout` writes.
    pub fn from_pem(pem: &str) -> Result<TicketChecker, BadKey> {
        key_file::read(pem, "public", |der| VerifyingKey::from_public_key_der(der).ok())
            .map(TicketChecker::new)
    }

    pub fn to_pem(&self) -> String {
        self.keys[0].to_public_key_pem(LineEnding::LF).expect("a key can be encoded")
    }

    /// A login service dates tickets by its wall clock. This is how far that is ahead of the times given to
    /// [`TicketChecker::check`].
    pub fn set_wall_offset(&mut self, micros: i64) {
        self.wall_offset_us = micros;
    }

    /// Until it has one it takes only ids that are their own numbers.
    pub fn set_numbering(&mut self, numbering: Option<Numbering>) {
        self.numbering = numbering;
    }

    pub fn has_passed(&self, expiry: Time, now: Time) -> bool {
        expiry.0 <= now.0.saturating_add_signed(self.wall_offset_us)
    }

    pub fn check(&self, token: &str, now: Time) -> Result<Ticket, BadTicket> {
        self.check_within(token, now..=now)
    }

    /// Also returns the key that has signed it.
    pub fn check_with_signer(&self, token: &str, now: Time) -> Result<(Ticket, TicketKey), BadTicket> {
        let (claims, signer) = Token::split(token)?.verify(&self.keys)?;
        Ok((self.read(&claims, now..=now)?, TicketKey(signer.to_bytes())))
    }

    /// It need only be good at some moment of `span`.
    pub fn check_within(&self, token: &str, span: RangeInclusive<Time>) -> Result<Ticket, BadTicket> {
        self.read(&Token::split(token)?.verify(&self.keys)?.0, span)
    }

    fn read(&self, claims: &Members, span: RangeInclusive<Time>) -> Result<Ticket, BadTicket> {
        let id = claims.id("sub")?.ok_or(BadTicket::Missing { name: "sub", should_be: AN_ID })?;
        let expires = claims.date("exp")?.ok_or(BadTicket::Missing { name: "exp", should_be: A_DATE })?;
        if self.has_passed(expires, *span.start()) {
            return Err(BadTicket::Expired);
        }
        let latest = (*span.end() + NOT_BEFORE_LEEWAY).0.saturating_add_signed(self.wall_offset_us);
        if claims.date("nbf")?.is_some_and(|start| start.0 > latest) {
            return Err(BadTicket::NotYet);
        }
        match (&self.audience, &claims.get("aud", "text, or a list of texts")?) {
            (None, None) => {}
            (None, Some(Audience::Many(many))) if many.is_empty() => {}
            (Some(ours), Some(Audience::One(one))) if one == ours => {}
            (Some(ours), Some(Audience::Many(many))) if many.contains(ours) => {}
            _ => return Err(BadTicket::OtherAudience),
        }
        let identify = |id| Numbering::identify(self.numbering, id).ok_or(BadTicket::NoNumbering);
        let (player, login) = identify(id)?;
        let (beside_login, may_find) = (claims.id("beside")?, claims.may_find("may_find")?);
        let beside = beside_login.clone().map(identify).transpose()?;
        let beside = beside.map(|(friend, _)| Numbering::publish(self.numbering, friend));
        // A login service passes this on from a link, which any fan can write.
        let beside_number = claims
            .number("beside_number")?
            .map(|number| self.numbering.map_or(number, |it| it.resolve(number, |id| may_find.allows(id))));
        if beside.and(beside_number).is_some() {
            return Err(BadTicket::Wrong {
                name: "beside_number",
                should_be: "left out if there is a `beside`",
            });
        }
        Ok(Ticket {
            player,
            area: claims.get::<AreaClaim>("area", "a zone's name, or [x0, y0, x1, y1] in metres")?.into(),
            expires,
            profile: Profile { login, ..profile_in(claims)? },
            beside: beside.or(beside_number),
            beside_login,
            beside_anywhere: claims.flag("beside_anywhere")? == Some(true),
            restyle: claims.flag("restyle")? == Some(true),
            priority: claims.get("priority", "a whole number from 0 to 255")?.unwrap_or(0),
            may_find,
        })
    }
}

fn profile_in(claims: &Members) -> Result<Profile, BadTicket> {
    let role =
        claims.text("role")?.as_deref().map(str::parse).transpose().map_err(|_| BadProfile::UnknownRole)?;
    let [name, look] = [claims.text("name")?, claims.text("look")?].map(Option::unwrap_or_default);
    let reward = claims.get("show_reward", "a whole number from 0 to 4294967295")?.unwrap_or(0);
    let should_be = "a list of some of \"pass1\", \"pass2\", \"pass3\" and \"pass4\"";
    let passes = Passes::named(claims.get::<Vec<String>>("passes", should_be)?.unwrap_or_default())
        .map_err(|_| BadTicket::Wrong { name: "passes", should_be })?;
    Ok(Profile { reward, passes, ..Profile::new(role.unwrap_or_default(), &name, &look)? })
}

#[derive(Serialize)]
struct Written {
    sub: LoginId,
    exp: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    aud: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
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

#[derive(Serialize)]
struct WhoClaims {
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    passes: Vec<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    look: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    show_reward: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    beside: Option<LoginId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    beside_number: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    beside_anywhere: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    restyle: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    priority: Option<u8>,
    #[serde(skip_serializing_if = "MayFind::is_nobody")]
    may_find: MayFind,
}

impl WhoClaims {
    fn of(
        Ticket {
            profile: Profile { role, name, look, reward, passes, .. },
            beside,
            beside_login,
            beside_anywhere,
            restyle,
            priority,
            may_find,
            ..
        }: &Ticket,
    ) -> WhoClaims {
        let claim = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        WhoClaims {
            role: (*role != PlayerRole::Fan).then(|| role.name().to_owned()),
            passes: passes.names().collect(),
            name: claim(name),
            look: claim(look),
            show_reward: (*reward != 0).then_some(*reward),
            beside: beside_login.clone(),
            beside_number: beside.filter(|_| beside_login.is_none()).map(|friend| friend.0.to_string()),
            beside_anywhere: beside_anywhere.then_some(true),
            restyle: restyle.then_some(true),
            priority: (*priority > 0).then_some(*priority),
            may_find: may_find.clone(),
        }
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
            Area::Rect(Bounds { min, max }) | Area::Floor(Bounds { min, max }, _) => {
                Some(AreaClaim::Rect([min.x, min.y, max.x, max.y].map(metres)))
            }
        };
        let exp = Duration::from_micros(ticket.expires.0).as_secs().min(LAST_EXPIRY_S);
        Written {
            sub: ticket.player.id(ticket.profile.login.as_ref()),
            exp,
            aud: None,
            area,
            who: WhoClaims::of(ticket),
        }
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
