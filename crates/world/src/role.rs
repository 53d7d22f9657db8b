//! What a player's ticket says that they have come as.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PlayerRole {
    #[default]
    Fan,
    /// Is shown to everyone at any distance, and may give cues.
    Performer,
    /// Watches, and has no body.
    Spectator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a role is \"fan\", \"performer\" or \"spectator\"")]
pub struct UnknownRole;

impl PlayerRole {
    pub const ALL: [PlayerRole; 3] = [PlayerRole::Fan, PlayerRole::Performer, PlayerRole::Spectator];

    pub fn name(self) -> &'static str {
        match self {
            PlayerRole::Fan => "fan",
            PlayerRole::Performer => "performer",
            PlayerRole::Spectator => "spectator",
        }
    }
}

impl FromStr for PlayerRole {
    type Err = UnknownRole;

    fn from_str(name: &str) -> Result<PlayerRole, UnknownRole> {
        PlayerRole::ALL.into_iter().find(|role| role.name() == name).ok_or(UnknownRole)
    }
}
