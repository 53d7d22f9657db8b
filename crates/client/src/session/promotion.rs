//! Making a partner the player's own gate, with a ticket that may have expired or lost its key since it was last shown.
//! The partner then goes on covering while another is fetched.

use std::time::Duration;

use quayside_wire::Purpose;
use quayside_world::InputNumber;
use serde::{Deserialize, Serialize};

use super::{AT_ONCE, Line, Session};

/// After that the old ticket is shown again, and refused as any other.
const RENEWED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Promotion {
    can_renew: bool,
    /// The last attempt that was told to renew.
    refused: u32,
    needs_ticket: bool,
}

impl Promotion {
    pub fn purpose(&self, attempt: u32, to_partner: bool, last_input: InputNumber) -> Purpose {
        if to_partner && self.can_renew && self.refused != attempt {
            Purpose::Promote { last_input }
        } else {
            Purpose::Resume { last_input }
        }
    }
}

impl Session {
    /// Its owner heeds [`Session::take_need_for_new_ticket`], so a partner may be asked to wait for one.
    pub fn expect_renewals(&mut self) {
        self.promotion.can_renew = true;
    }

    pub(super) fn expects_renewals(&self) -> bool {
        self.promotion.can_renew
    }

    /// Whether a new ticket is needed at once, as the player's change of gate waits for it.
    pub fn take_need_for_new_ticket(&mut self) -> bool {
        std::mem::take(&mut self.promotion.needs_ticket)
    }

    pub(super) fn on_told_to_renew(&mut self, now: Duration) {
        if let Line::Greeting { hello_due, welcome: None, .. } = &mut self.line
            && std::mem::replace(&mut self.promotion.refused, self.attempt) != self.attempt
        {
            (*hello_due, self.promotion.needs_ticket) = (now + RENEWED_WITHIN, true);
            self.watch.on_first_word(now);
            self.watch.on_held(*hello_due);
        }
    }

    pub(super) fn show_awaited_ticket(&mut self) {
        if let Line::Greeting { hello_due, .. } = &mut self.line
            && self.promotion.refused == self.attempt
        {
            *hello_due = AT_ONCE;
        }
    }
}
