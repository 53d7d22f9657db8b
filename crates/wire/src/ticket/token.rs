//! A JSON Web Token, read one member at a time. So a refusal can name the member, and those that mean nothing to a
//! venue may hold anything.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::{BadTicket, MAX_TICKET_BYTES, MayFind};
use crate::{LoginId, PlayerId, Time};

pub const AN_ID: &str = "a player's id: text of 1 to 255 bytes, or a whole number written in full";
pub const A_DATE: &str = "a number of seconds since 1970";
const _: () = assert!(crate::MAX_ID_BYTES == 255);

pub struct Token<'a> {
    signed: &'a str,
    header: &'a str,
    claims: &'a str,
    signature: &'a str,
}

/// A header, or the claims.
pub struct Members(BTreeMap<String, Option<Box<RawValue>>>);

impl<'a> Token<'a> {
    pub fn split(token: &'a str) -> Result<Token<'a>, BadTicket> {
        // One that was read from a file or a command ends with a line break.
        let token = token.trim();
        if token.len() > MAX_TICKET_BYTES {
            return Err(BadTicket::TooLong);
        }
        let (signed, signature) = token.rsplit_once('.').ok_or(BadTicket::Malformed)?;
        let (header, claims) = signed.split_once('.').ok_or(BadTicket::Malformed)?;
        Ok(Token { signed, header, claims, signature })
    }

    pub fn unverified_claims(&self) -> Result<Members, BadTicket> {
        Members::decode(self.claims)
    }

    /// Its claims, and which of the keys has signed it.
    pub fn verify<'k>(&self, keys: &'k [VerifyingKey]) -> Result<(Members, &'k VerifyingKey), BadTicket> {
        check_header(&Members::decode(self.header)?)?;
        let signature = BASE64.decode(self.signature).map_err(|_| BadTicket::Malformed)?;
        let signature = Signature::from_slice(&signature).map_err(|_| BadTicket::Forged)?;
        let signer = keys.iter().find(|key| key.verify(self.signed.as_bytes(), &signature).is_ok());
        let signer = signer.ok_or(BadTicket::Forged)?;
        Ok((self.unverified_claims()?, signer))
    }
}

fn check_header(header: &Members) -> Result<(), BadTicket> {
    let critical: Option<Vec<String>> = header.get("crit", "a list of names")?;
    // RFC 7515 has a token refused if `crit` names what is not understood. A `b64` that is true changes nothing.
    match (critical.as_deref(), header.flag("b64")?) {
        (_, Some(false)) => return Err(BadTicket::UnknownHeader("b64")),
        (None, _) => {}
        (Some([only]), Some(true)) if only == "b64" => {}
        (Some(_), _) => return Err(BadTicket::UnknownHeader("crit")),
    }
    match header.text("alg")?.as_deref() {
        // The second is its name since RFC 9864.
        Some("EdDSA" | "Ed25519") => Ok(()),
        Some("none") => Err(BadTicket::Forged),
        _ => Err(BadTicket::OtherAlgorithm),
    }
}

impl Members {
    fn decode(part: &str) -> Result<Members, BadTicket> {
        let json = BASE64.decode(part).map_err(|_| BadTicket::Malformed)?;
        serde_json::from_slice(&json).map(Members).map_err(|_| BadTicket::Malformed)
    }

    /// One that is null counts as left out.
    fn json(&self, name: &str) -> Option<&str> {
        self.0.get(name)?.as_deref().map(RawValue::get)
    }

    pub fn get<T: DeserializeOwned>(
        &self,
        name: &'static str,
        should_be: &'static str,
    ) -> Result<Option<T>, BadTicket> {
        self.json(name)
            .map(serde_json::from_str)
            .transpose()
            .map_err(|_| BadTicket::Wrong { name, should_be })
    }

    pub fn text(&self, name: &'static str) -> Result<Option<String>, BadTicket> {
        self.get(name, "text")
    }

    pub fn flag(&self, name: &'static str) -> Result<Option<bool>, BadTicket> {
        self.get(name, "true or false")
    }

    pub fn date(&self, name: &'static str) -> Result<Option<Time>, BadTicket> {
        Ok(self.get::<f64>(name, A_DATE)?.map(|seconds| Time((seconds * 1e6) as u64)))
    }

    pub fn id(&self, name: &'static str) -> Result<Option<LoginId>, BadTicket> {
        self.json(name).map(|json| id_in(json).ok_or(BadTicket::Wrong { name, should_be: AN_ID })).transpose()
    }

    pub fn may_find(&self, name: &'static str) -> Result<MayFind, BadTicket> {
        let should_be = "a list of players' ids, or true for everyone";
        if let Ok(flag) = self.flag(name) {
            return Ok(if flag == Some(true) { MayFind::Everyone } else { MayFind::default() });
        }
        let listed: Vec<Box<RawValue>> = self.get(name, should_be)?.unwrap_or_default();
        let ids = Option::from_iter(listed.iter().map(|id| id_in(id.get())));
        ids.map(MayFind::Listed).ok_or(BadTicket::Wrong { name, should_be })
    }

    /// As a JSON number, or as text, since JavaScript would round a large one.
    pub fn number(&self, name: &'static str) -> Result<Option<PlayerId>, BadTicket> {
        let wrong = BadTicket::Wrong { name, should_be: "a player's number of 64 bits, in decimal digits" };
        self.id(name).map_err(|_| wrong)?.map(|digits| digits.as_number().ok_or(wrong)).transpose()
    }
}

/// A JSON number is read as its digits, since two long ones may round to the same float.
fn id_in(json: &str) -> Option<LoginId> {
    let is_whole = json.trim_start_matches('-').bytes().all(|it| it.is_ascii_digit());
    let text = if is_whole { json.to_owned() } else { serde_json::from_str(json).ok()? };
    text.parse().ok()
}
