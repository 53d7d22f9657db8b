//! Who a body is, as its ticket said.

use std::sync::Arc;

use quayside_world::{Access, Passes, PlayerRole};
use serde::{Deserialize, Serialize};

use crate::LoginId;

pub const MAX_NAME_BYTES: usize = 48;
pub const MAX_LOOK_BYTES: usize = 64;

/// It is logged with a body's join, and only its passes change while that body is in the venue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub role: PlayerRole,
    /// For people to read. It may be empty, and two players may have the same.
    pub name: Arc<str>,
    /// For clients to draw the body by. The venue gives it no meaning.
    pub look: Arc<str>,
    /// The player's id, unless their number spells it. Stewards see it, and players never do.
    #[serde(default)]
    pub login: Option<LoginId>,
    /// For the show's rules. No player sees it. The log keeps it apart from the profile, where it is 0.
    #[serde(default)]
    pub reward: u32,
    /// They open the zones that admit them.
    #[serde(default)]
    pub passes: Passes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadProfile {
    #[error("its `name` is longer than {MAX_NAME_BYTES} bytes of UTF-8")]
    LongName,
    #[error("its `look` is longer than {MAX_LOOK_BYTES} bytes of UTF-8")]
    LongLook,
    #[error("its `name` or `look` has a control character")]
    ControlCharacter,
    #[error("its `role` is not \"fan\", \"performer\" or \"spectator\"")]
    UnknownRole,
}

/// What others write ends up in operators' terminals, where these could change what is shown.
pub fn can_rewrite_a_screen(it: char) -> bool {
    it.is_control() || matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

impl Profile {
    pub fn access(&self) -> Access {
        Access::new(self.role, self.passes)
    }

    pub fn new(role: PlayerRole, name: &str, look: &str) -> Result<Profile, BadProfile> {
        match () {
            () if name.len() > MAX_NAME_BYTES => Err(BadProfile::LongName),
            () if look.len() > MAX_LOOK_BYTES => Err(BadProfile::LongLook),
            () if name.chars().chain(look.chars()).any(can_rewrite_a_screen) => {
                Err(BadProfile::ControlCharacter)
            }
            () => Ok(Profile { role, name: name.into(), look: look.into(), ..Profile::default() }),
        }
    }
}
