//! How far one player has got through the cues, and which page they are sent next.

use std::time::Duration;

use quayside_cluster::protocol::cue_sheet::{CueSheet, Posted};
use quayside_wire::{CueDown, CueNumber, ListPlace, Time};
use quayside_world::Tick;

/// A gate does not wait a round trip to learn that a cue was lost. It repeats it for as long as it may be in time,
/// and then seldom.
const REPEAT_EVERY: Duration = Duration::from_millis(200);
const QUICK_REPEATS: u8 = 10;
const REPEAT_SLOWLY_EVERY: Duration = Duration::from_secs(2);
/// A page that the player has not confirmed for so long is lost, and they ignore all that follow it.
const LOST_AFTER: Duration = Duration::from_millis(500);

/// With the last cue that it stands for, and its bytes.
pub type Page = (CueDown, CueNumber, usize);

/// How far one player has got through the cues. The player knows, so another gate can learn it again.
#[derive(Debug, Default)]
pub struct CueCursor {
    /// As the player last said.
    heard: Option<CueNumber>,
    /// Up to this one, they have had the cues of earlier generations.
    pub had: CueNumber,
    /// The tick in which the player came. They are not sent a cue that ended before it.
    came: Tick,
    /// The sheet's last when they were last sent any.
    offered: CueNumber,
    /// The last that any page has reached. Those after it are news.
    pub reached: CueNumber,
    /// Since when the player has confirmed nothing, though pages were on their way.
    unconfirmed_since: Option<Time>,
    /// Where the last page ended, if it was full. Pages take turns, so that none waits for a reply to another.
    broke_off: CueNumber,
    repeats: u8,
    next_repeat: Time,
    /// Under a lower budget, when the last page has been paid for. A repeat waits as long again.
    may_send: [Time; 2],
    /// The latest of their own cues that was passed on.
    pub given: u64,
}

impl CueCursor {
    /// Of a session that has just begun.
    pub fn of_newcomer(came: Tick) -> CueCursor {
        CueCursor { heard: Some(CueNumber(0)), came, ..CueCursor::default() }
    }

    /// Of one that has been served elsewhere, with a body that `came` then.
    pub fn of_mover(came: Tick) -> CueCursor {
        CueCursor { came, ..CueCursor::default() }
    }

    /// The player's partner has become their gate. What it has sent was paid for at a partner's slow pace, and news waits no longer for that.
    pub fn take_over(&mut self) {
        (self.may_send, self.next_repeat, self.unconfirmed_since) = Default::default();
    }

    pub fn hear(&mut self, now: Time, number: CueNumber) {
        let before = self.heard.replace(number);
        // The pages so far were for one who had more, and have been ignored.
        if before.is_none_or(|before| number < before) {
            self.reached = self.reached.min(number);
        }
        if before != Some(number) {
            (self.repeats, self.next_repeat, self.broke_off) = Default::default();
            self.unconfirmed_since =
                (number < self.reached).then_some(now.max(self.unconfirmed_since.unwrap_or_default()));
        }
    }

    /// News is waiting, and cues are taken in order. So the next page goes once this one is paid for, if the player keeps replying.
    pub fn go_on_at_once(&mut self, now: Time) {
        if self.repeats < QUICK_REPEATS {
            self.next_repeat = now;
        }
    }

    /// There is hardly room to send each cue once. So none is repeated before the farthest player could have confirmed it.
    pub fn spare_repeats(&mut self, now: Time) {
        self.unconfirmed_since =
            self.unconfirmed_since.map(|since| if since == now { now + LOST_AFTER } else { since });
        self.may_send[1] = self.may_send[1].max(now + 2 * LOST_AFTER);
    }

    /// All from a lost page on is news again.
    pub fn go_back_if_lost(&mut self, now: Time) {
        if let Some(heard) = self.heard
            && self.unconfirmed_since.take_if(|since| now >= *since + LOST_AFTER).is_some()
        {
            (self.reached, self.broke_off) = (self.reached.min(heard), CueNumber::default());
        }
    }

    #[inline]
    pub fn is_due(&self, now: Time, sheet: &CueSheet, has_two_gates: bool) -> bool {
        if self.heard.unwrap_or_default() >= sheet.last() {
            return false;
        }
        let is_news = self.offered < sheet.last();
        if now < self.may_send[usize::from(self.reached >= sheet.last())] {
            return false;
        } else if !has_two_gates {
            return is_news || now >= self.next_repeat;
        }
        // Full pages from two gates would leave final ticks no room (P4). So news waits to go as the next quick
        // repeat, and every second repeat is left out.
        if is_news {
            self.repeats >= QUICK_REPEATS || now >= self.next_repeat
        } else {
            now >= self.next_repeat + REPEAT_EVERY
        }
    }

    /// Until the player has said what they have, they are taken to lack only what is still to come. If they lack
    /// more, their reply says so. That is all that a partner sends, whatever they have said.
    pub fn next_page(&self, present: Tick, sheet: &CueSheet, is_partner: bool, most: usize) -> Page {
        let past = || {
            let to_come = sheet.posted().iter().find(|it| it.cue.says.tick >= present);
            to_come.map_or(sheet.last(), |it| CueNumber(it.cue.number.0 - 1))
        };
        let after = self.heard.map_or_else(past, |heard| if is_partner { heard.max(past()) } else { heard });
        let page @ (_, through, _) = self.page_after(after.max(self.broke_off), sheet, most);
        // What has been sent is probably on its way, and must not take the place of what has not.
        let leaves_news = through < sheet.last() && (after..sheet.last()).contains(&self.reached);
        if leaves_news { self.page_after(self.reached, sheet, most) } else { page }
    }

    /// It has at `most` so many bytes, or one cue.
    fn page_after(&self, after: CueNumber, sheet: &CueSheet, most: usize) -> Page {
        let (mut bytes, mut through, mut cues) = (CueDown::EMPTY_BYTES, sheet.last(), Vec::new());
        let is_needless =
            |it: &Posted| it.was_over_by(self.came) || (it.cue.number <= self.had && it.is_of_the_past());
        let owed = sheet.posted_after(after).iter().filter(|it| !is_needless(it));
        let (place_bytes, mut places) = (place_bytes(owed.clone()), Vec::new());
        for posted in owed {
            if bytes + posted.cue.bytes() + place_bytes > most && !cues.is_empty() {
                through = CueNumber(posted.cue.number.0 - 1);
                break;
            }
            bytes += posted.cue.bytes() + place_bytes;
            places.extend((place_bytes > 0).then_some(posted.place));
            cues.push(posted.cue.clone());
        }
        (CueDown::Cues { after, through, cues, places }, through, bytes)
    }

    /// A page has gone, which takes so long to pay for.
    pub fn note_sent(&mut self, now: Time, through: CueNumber, costs: Duration, sheet: &CueSheet) {
        let is_news = std::mem::replace(&mut self.offered, sheet.last()) < sheet.last();
        self.reached = self.reached.max(through);
        self.unconfirmed_since.get_or_insert(now);
        self.repeats = if is_news { 0 } else { self.repeats.saturating_add(1) };
        self.broke_off = if through < sheet.last() { through } else { CueNumber::default() };
        self.next_repeat =
            now + if self.repeats < QUICK_REPEATS { REPEAT_EVERY } else { REPEAT_SLOWLY_EVERY };
        self.may_send = [now + costs, now + 2 * costs];
    }
}

/// What each of these takes for its place in the set list. Places are sent for all of a page or for none.
fn place_bytes<'a>(mut page: impl Iterator<Item = &'a Posted>) -> usize {
    let is_placed = page.any(|it| it.place != ListPlace::NONE);
    if is_placed { ListPlace::BYTES } else { 0 }
}
