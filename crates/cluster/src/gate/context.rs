//! What a frontend has been told of the show. All of its parts read this, and none of them changes it.

use std::sync::Arc;

use quayside_wire::{Terms, Time, describe_venue, venue_tag};

use super::view::Announcements;
use crate::control::Notice;

#[derive(Debug, Default)]
pub struct Context {
    /// The latest time that the gate has been told. It never goes back.
    pub now: Time,
    /// None until the control group has been heard.
    pub config: Option<Config>,
    pub announcements: Announcements,
    /// Until then no ban that the gate lacks can be a second old. See `sessions::ban_lease`.
    pub ban_lease: Time,
}

/// The control group's notice, and what players are told of it.
#[derive(Debug)]
pub struct Config {
    pub notice: Arc<Notice>,
    pub terms: Terms,
    pub venue: Vec<u8>,
}

impl Context {
    /// A gate that may have missed a ban welcomes nobody and shows nobody anything. It still takes inputs to the log,
    /// which knows, and answers them. Its partners see that it sends no final ticks, and step in.
    pub fn may_serve(&self) -> bool {
        self.now < self.ban_lease
    }

    /// Returns whether players must be told of new terms.
    pub fn hear_notice(&mut self, notice: Arc<Notice>) -> bool {
        if let Some(config) = &mut self.config
            && config.notice.schedule == notice.schedule
            && config.notice.venue == notice.venue
        {
            config.notice = notice;
            return false;
        }
        let venue = describe_venue(&notice.venue);
        let terms = Terms { version: notice.version, schedule: notice.schedule, venue: venue_tag(&venue) };
        self.config = Some(Config { notice, terms, venue });
        true
    }
}
