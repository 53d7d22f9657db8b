//! Who may look at a part's monitor, and who may make calls on it.
//!
//! All of it follows from one secret, the operator's token, which no part has. Monitors speak TLS, but
//! a part may have been broken into, so our own tools never send that token:
//!
//! - To look, they send the *viewer's token*, a hash of the operator's. It can make no call.
//! - To use the API, they send a director the *pass*, a signature that can do nothing which a director cannot.
//! - To drain or stop a part, they sign the call, the part's name and a challenge from that part, with a key made from the
//!   operator's token. So a call is good for one part, once.
//!
//! A part has only a [`Verifier`]: the public half of that key, and a hash of the viewer's token.

use std::fmt;
use std::str::FromStr;

use quayside_cluster::Address;
use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

/// What the pass is a signature of. No call begins like it.
const API_PASS: &[u8] = b"the API";

/// What comes first in an order to a supervisor. No call begins like it either.
const ORDER: &[u8] = b"an order\n";

/// What a signature covers.
#[derive(Clone, Copy, Debug)]
pub struct SignedCall<'a> {
    pub part: Address,
    pub challenge: &'a str,
    pub path: &'a str,
}

impl SignedCall<'_> {
    pub fn sign(self, operator_token: &str) -> String {
        hex::encode(signing_key(operator_token).sign(&self.to_bytes()).as_ref())
    }

    fn to_bytes(self) -> Vec<u8> {
        let SignedCall { part, challenge, path } = self;
        format!("{part}\n{challenge}\n{path}\n").into()
    }
}

pub fn api_pass(operator_token: &str) -> String {
    hex::encode(signing_key(operator_token).sign(API_PASS).as_ref())
}

/// `challenge` is that of the one supervisor which is to obey.
pub fn sign_order(operator_token: &str, challenge: &str, order: &[u8]) -> String {
    hex::encode(signing_key(operator_token).sign(&covered(challenge, order)).as_ref())
}

fn covered(challenge: &str, order: &[u8]) -> Vec<u8> {
    [ORDER, digest(&SHA256, order).as_ref(), challenge.as_bytes()].concat()
}

pub fn viewer_token(operator_token: &str) -> String {
    hex::encode(hash("viewer", operator_token))
}

/// It holds no secret, so it need not compare in constant time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verifier {
    public_key: Vec<u8>,
    viewer_hash: Vec<u8>,
}

impl Verifier {
    pub fn of(operator_token: &str) -> Verifier {
        let public_key = signing_key(operator_token).public_key().as_ref().to_vec();
        Verifier { public_key, viewer_hash: hash("verifier", &viewer_token(operator_token)) }
    }

    pub fn is_viewer(&self, token: &str) -> bool {
        hash("verifier", token) == self.viewer_hash
    }

    /// For scripts that send the operator's token as it is.
    pub fn is_operator(&self, token: &str) -> bool {
        self.is_viewer(&viewer_token(token))
    }

    pub fn is_api_pass(&self, token: &str) -> bool {
        self.verifies(API_PASS, token)
    }

    pub fn has_signed(&self, call: SignedCall, signature: &str) -> bool {
        self.verifies(&call.to_bytes(), signature)
    }

    pub fn has_signed_order(&self, challenge: &str, order: &[u8], signature: &str) -> bool {
        self.verifies(&covered(challenge, order), signature)
    }

    fn verifies(&self, message: &[u8], signature: &str) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, &self.public_key);
        hex::decode(signature).is_ok_and(|signature| key.verify(message, &signature).is_ok())
    }
}

impl fmt::Display for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} {}", hex::encode(&self.public_key), hex::encode(&self.viewer_hash))
    }
}

impl FromStr for Verifier {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Verifier> {
        let read = || {
            let (public_key, viewer_hash) = text.trim().split_once(' ')?;
            Some(Verifier {
                public_key: hex::decode(public_key).ok()?,
                viewer_hash: hex::decode(viewer_hash).ok()?,
            })
        };
        read().ok_or_else(|| anyhow::anyhow!("it is not two hexadecimal numbers"))
    }
}

fn signing_key(operator_token: &str) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&hash("signer", operator_token)).expect("any 32 bytes are a seed")
}

fn hash(purpose: &str, secret: &str) -> Vec<u8> {
    digest(&SHA256, format!("quayside {purpose}\n{secret}").as_bytes()).as_ref().to_vec()
}
