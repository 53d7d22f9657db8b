//! The `may_find` claim. Ids can be guessed, so only the login service can let one player look for another by id.

use serde::{Serialize, Serializer};

use crate::LoginId;

/// Whom a ticket's holder may look for by id. The claim is a list of ids, or `true` for everyone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MayFind {
    Listed(Vec<LoginId>),
    Everyone,
}

impl MayFind {
    pub fn allows(&self, id: &LoginId) -> bool {
        match self {
            MayFind::Listed(ids) => ids.contains(id),
            MayFind::Everyone => true,
        }
    }

    pub(super) fn is_nobody(&self) -> bool {
        *self == MayFind::default()
    }
}

impl Default for MayFind {
    fn default() -> MayFind {
        MayFind::Listed(Vec::new())
    }
}

impl Serialize for MayFind {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            MayFind::Listed(ids) => ids.serialize(to),
            MayFind::Everyone => to.serialize_bool(true),
        }
    }
}
