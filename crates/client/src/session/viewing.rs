//! What the player wants to be sent, and telling the gate what has come. That rides with other packets where it can.

use std::time::Duration;

use quayside_wire::{CrowdPacket, Receipt, Seat, Up, Watch};
use serde::{Deserialize, Serialize};

use super::bunching::Bunching;
use super::{AT_ONCE, NEVER};
use crate::crowd::WholeCrowd;

/// After the first of these a `Watch` is added to any packet that is going anyway. After the second it gets a packet
/// of its own.
const RIDES_AFTER: Duration = Duration::from_millis(200);
const GOES_AFTER: Duration = Duration::from_millis(600);
/// The same while there is news. It is told twice more, as it may be lost.
const NEWS_RIDES_AFTER: Duration = Duration::from_millis(50);
const NEWS_GOES_AFTER: Duration = Duration::from_millis(100);
const TELLINGS: u8 = 3;
/// A message is taken for lost once one this much later has come.
const OVERTAKEN_BY: u32 = 2;
/// A budget has room for a bunch of so many ms. A larger one is news, as the gate has only the rest of the second to make up for it.
const BUNCH_THAT_FITS_MS: u16 = 48;

/// A partner that covers is asked for the whole crowd once the player's gate has been silent for this long, and then as often.
const STAND_IN_AFTER: Duration = Duration::from_millis(100);
/// The partner must have been heard for this much of that, or the silence may have been the line's.
const HEARD_ALONE_FOR: Duration = Duration::from_millis(50);

// The whole crowd gains every body of 40,000, within about 40 cm at p99, for about 120 kbit/s. It is off
// because it takes all of the budget that is left, and a client that draws nothing has no use for it. Turn it
// on to draw the far crowd. See journal/the-whole-crowd.md.
/// What a session does about the whole crowd.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrowdWish {
    #[default]
    None,
    /// It is sent, and thrown away. That is for those who make load.
    Discard,
    Decode,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Viewing {
    budget_kbit: u16,
    wish: CrowdWish,
    camera: Option<[u32; 2]>,
    #[serde(with = "super::unsaved")]
    crowd: Option<Box<WholeCrowd>>,
    /// Of the present gate: the highest serial, when it came, and which of those before it have.
    heard: Option<(u16, Duration, u64)>,
    bunching: Bunching,
    told: Duration,
    /// How many more times news is to be told.
    tellings: u8,
    /// A gate that has been told nothing sends all that the ceiling allows, but for the whole crowd.
    has_asked: bool,
    /// Until then, what is said to the partner asks it for the whole crowd.
    asks_partner_until: Duration,
    /// The partner's first frame since the player's gate was last heard.
    covered_since: Duration,
    /// None while the budget has always been full, which a partner takes for granted. Otherwise when a partner was first
    /// told of the latest, or `NEVER` until one has been.
    partner_told: Option<Duration>,
}

impl Default for Viewing {
    fn default() -> Viewing {
        Viewing {
            budget_kbit: *Watch::BUDGETS_KBIT.end(),
            wish: CrowdWish::None,
            camera: None,
            crowd: None,
            heard: None,
            bunching: Bunching::default(),
            told: Duration::ZERO,
            tellings: 0,
            has_asked: false,
            asks_partner_until: Duration::ZERO,
            covered_since: Duration::ZERO,
            partner_told: None,
        }
    }
}

impl Viewing {
    /// Of a `Watch`.
    pub const MOST_BYTES: usize = 84;

    /// Returns whether it is news.
    pub fn set_budget(&mut self, kbit: u16) -> bool {
        let is_news = kbit != self.budget_kbit;
        (self.budget_kbit, self.has_asked, self.tellings) = (kbit, true, TELLINGS);
        self.partner_told = if is_news { Some(NEVER) } else { self.partner_told };
        is_news
    }

    /// Whether a partner that has answered the ping with this `echo` may still have an earlier budget.
    pub fn is_newer_than(&self, echo: u64) -> bool {
        self.partner_told.is_some_and(|told| told.as_micros() > echo.into())
    }

    pub fn has_lower_budget(&self) -> bool {
        self.budget_kbit < *Watch::BUDGETS_KBIT.end()
    }

    pub fn is_hidden(&self) -> bool {
        self.budget_kbit == Watch::HIDDEN
    }

    pub fn set_wish(&mut self, wish: CrowdWish) {
        self.crowd = (wish == CrowdWish::Decode).then(|| self.crowd.take().unwrap_or_default());
        (self.wish, self.has_asked, self.tellings) = (wish, true, TELLINGS);
    }

    pub fn set_camera(&mut self, camera: Option<[u32; 2]>) {
        (self.camera, self.has_asked) = (camera, true);
    }

    pub fn crowd(&self) -> Option<&WholeCrowd> {
        self.crowd.as_deref()
    }

    pub fn crowd_mut(&mut self) -> Option<&mut WholeCrowd> {
        self.crowd.as_deref_mut()
    }

    pub fn on_new_gate(&mut self) {
        (self.heard, self.bunching, self.tellings) = (None, Bunching::default(), TELLINGS);
    }

    /// What the gate was told before this, it had no seat for.
    pub fn on_welcome(&mut self) {
        self.tellings = TELLINGS;
    }

    pub fn on_packet(&mut self, now: Duration, attempt: u32, packet: CrowdPacket) {
        self.crowd.iter_mut().for_each(|crowd| crowd.receive(packet));
        if packet.attempt != attempt as u8 {
            return;
        }
        let (serial, came, heard) = self.heard.get_or_insert((u16::MAX, now, u64::MAX));
        let known_ms = self.bunching.most_ms().max(BUNCH_THAT_FITS_MS);
        match packet.serial.wrapping_sub(*serial) as i16 {
            ahead @ 1.. => {
                (*serial, *came, *heard) = (packet.serial, now, heard.unbounded_shl(ahead as u32) | 1);
                let newly_overtaken = !u64::MAX.unbounded_shl(ahead as u32) << OVERTAKEN_BY;
                let lost = (!*heard & newly_overtaken).count_ones();
                self.tellings = if lost > 0 { TELLINGS } else { self.tellings };
                self.bunching.note(now, packet.sent, true);
            }
            behind => {
                let bit = 1u64.unbounded_shl(behind.unsigned_abs().into());
                if !*heard & bit != 0 {
                    self.bunching.note(now, packet.sent, false);
                }
                *heard |= bit;
            }
        }
        self.tellings = if self.bunching.most_ms() > known_ms { TELLINGS } else { self.tellings };
    }

    /// When it needs a packet of its own.
    pub fn due(&self) -> Duration {
        match self.tellings {
            _ if !self.has_asked => NEVER,
            TELLINGS => AT_ONCE,
            0 => self.told + GOES_AFTER,
            _ => self.told + NEWS_GOES_AFTER,
        }
    }

    /// The partner has sent a frame, and the player's gate was last `heard` then. Returns whether to ask the partner for the whole crowd.
    pub fn on_covered(&mut self, now: Duration, heard: Duration) -> bool {
        let wants = self.crowd.is_some() && !self.has_lower_budget();
        if self.covered_since <= heard {
            self.covered_since = now;
        }
        let is_silent = now >= (heard + STAND_IN_AFTER).max(self.covered_since + HEARD_ALONE_FOR);
        let is_due = wants && is_silent && now >= self.asks_partner_until;
        if is_due {
            // The player's gate may still be sending, and keeps the account.
            (self.asks_partner_until, self.tellings) = (now + STAND_IN_AFTER, TELLINGS);
        }
        is_due
    }

    /// Receipts are only for the player's own gate.
    pub fn on_partners_packet(&mut self, packet: CrowdPacket) {
        self.crowd.iter_mut().for_each(|crowd| crowd.receive(packet));
    }

    /// A partner needs only the budget, unless it is to stand in. One that has ever been lower goes with every ping.
    pub fn write_for_partner(&mut self, now: Duration, attempt: u32, seat: Seat, out: &mut Vec<u8>) {
        self.partner_told = self.partner_told.map(|told| told.min(now));
        if let Some(crowd) = self.crowd.as_ref().filter(|_| now < self.asks_partner_until) {
            let (budget_kbit, camera, holdings) = (self.budget_kbit, self.camera, Some(crowd.holdings()));
            let (wants_crowd, receipt) = (true, None);
            Up::Watch(Watch { attempt, budget_kbit, wants_crowd, camera, receipt, holdings })
                .encode(seat, out);
        } else {
            self.write_for_cover(attempt, seat, out);
        }
    }

    /// For any gate that may cover. It keeps the last budget that it was told, so a return to the full one is told too.
    pub fn write_for_cover(&self, attempt: u32, seat: Seat, out: &mut Vec<u8>) {
        if self.partner_told.is_some() {
            self.write_bare(attempt, seat, out);
        }
    }

    /// For the packet of a hello that no other `Watch` goes with, so that a lower budget holds from the first frame.
    pub fn write_budget(&self, seat: Seat, out: &mut Vec<u8>) {
        if self.has_lower_budget() {
            self.write_bare(0, seat, out);
        }
    }

    fn write_bare(&self, attempt: u32, seat: Seat, out: &mut Vec<u8>) {
        let budget_kbit = self.budget_kbit;
        let (wants_crowd, camera, receipt, holdings) = Default::default();
        Up::Watch(Watch { attempt, budget_kbit, wants_crowd, camera, receipt, holdings }).encode(seat, out);
    }

    /// `has_ride` if the packet is going anyway.
    pub fn write(&mut self, now: Duration, attempt: u32, has_ride: bool, seat: Seat, out: &mut Vec<u8>) {
        let rides_after =
            if self.tellings > 0 || self.heard.is_none() { NEWS_RIDES_AFTER } else { RIDES_AFTER };
        if !(self.due() <= now || (self.has_asked && has_ride && self.told + rides_after <= now)) {
            return;
        }
        (self.told, self.tellings) = (now, self.tellings.saturating_sub(1));
        let waited_ms = |came| now.saturating_sub(came).as_millis().try_into().unwrap_or(u16::MAX);
        let watch = Watch {
            attempt,
            budget_kbit: self.budget_kbit,
            wants_crowd: self.wish != CrowdWish::None,
            camera: self.camera,
            receipt: self.heard.map(|(serial, came, heard)| Receipt {
                serial,
                waited_ms: waited_ms(came),
                came_ms: came.as_millis() as u16,
                bunched_ms: self.bunching.most_ms(),
                heard,
            }),
            holdings: self.crowd.as_ref().map(|crowd| crowd.holdings()),
        };
        Up::Watch(watch).encode(seat, out);
    }
}
