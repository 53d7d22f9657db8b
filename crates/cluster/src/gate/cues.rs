//! Getting each cue to each player, and a performer's cues to the log.

use std::time::Duration;

use quayside_wire::{CueDown, CueNumber, CueRefusal, CueUp, Down, Knows, ListPlace, MAX_DATAGRAM, Time};
use quayside_world::{PlayerRole, TICKS_PER_SECOND, Tick};

use super::Out;
use super::connections::{Outgoing, Player};
use super::egress::BandwidthBudget;
use crate::Layout;
use crate::protocol::address::Group;
use crate::protocol::control::Proposal;
use crate::protocol::cue_sheet::{CueSheet, PerformersCue, Posted};

/// A gate does not wait a round trip to learn that a cue was lost. It repeats it for as long as it may be in time,
/// and then seldom.
const REPEAT_EVERY: Duration = Duration::from_millis(200);
const QUICK_REPEATS: u8 = 10;
const REPEAT_SLOWLY_EVERY: Duration = Duration::from_secs(2);
/// A page that the player has not confirmed for so long is lost, and they ignore all that follow it.
const LOST_AFTER: Duration = Duration::from_millis(500);
/// A cue that has not been sent so many ticks before its own presses.
const PRESSES_WITHIN: u64 = TICKS_PER_SECOND;
/// A packet with the longest. A gate that takes over has no room for a second, as it takes the last to have been full. But a
/// silent gate has left this much unused.
const ONE_CUE_BYTES: usize = 600;

/// With the last cue that it stands for, and its bytes.
type Page = (CueDown, CueNumber, usize);

/// How far one player has got through the cues. The player knows, so another gate can learn it again.
#[derive(Debug, Default)]
pub struct CueCursor {
    /// As the player last said.
    heard: Option<CueNumber>,
    /// The tick in which the player came. They are not sent a cue that ended before it.
    came: Tick,
    /// The sheet's last when they were last sent any.
    offered: CueNumber,
    /// The last that any page has reached. Those after it are news.
    reached: CueNumber,
    /// Since when the player has confirmed nothing, though pages were on their way.
    unconfirmed_since: Option<Time>,
    /// Where the last page ended, if it was full. Pages take turns, so that none waits for a reply to another.
    broke_off: CueNumber,
    repeats: u8,
    next_repeat: Time,
    /// Under a lower budget, when the last page has been paid for. A repeat waits as long again.
    may_send: [Time; 2],
    /// This gate has taken over from a silent one, and has sent no page since.
    follows_silence: bool,
    /// The latest of their own cues that was passed on.
    given: u64,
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

    pub fn wait_until(&mut self, time: Time) {
        self.may_send = self.may_send.map(|it| it.max(time));
    }

    /// The player's partner has become their gate. What it has sent was paid for at a partner's slow pace, and news waits no longer for that.
    pub fn take_over(&mut self, from_a_silent_gate: bool) {
        (self.may_send, self.next_repeat, self.unconfirmed_since) = Default::default();
        self.follows_silence = from_a_silent_gate;
    }

    fn hear(&mut self, now: Time, number: CueNumber) {
        if self.heard.replace(number) != Some(number) {
            (self.repeats, self.next_repeat, self.broke_off) = Default::default();
            self.unconfirmed_since = (number < self.reached).then_some(now);
        }
    }

    /// All from a lost page on is news again.
    fn go_back_if_lost(&mut self, now: Time) {
        if let Some(heard) = self.heard
            && self.unconfirmed_since.take_if(|since| now >= *since + LOST_AFTER).is_some()
        {
            (self.reached, self.broke_off) = (self.reached.min(heard), CueNumber::default());
        }
    }

    #[inline]
    fn is_due(&self, now: Time, sheet: &CueSheet, has_two_gates: bool) -> bool {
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

    /// The earliest tick of the cues that they have neither been sent nor heard.
    fn earliest_news(&self, sheet: &CueSheet) -> Option<Tick> {
        let had = self.heard?.max(self.reached);
        sheet.posted().iter().filter(|it| it.cue.number > had).map(|it| it.cue.says.tick).min()
    }

    fn room(&self, now: Time, present: Tick, sheet: &CueSheet, traffic: &mut BandwidthBudget) -> usize {
        match traffic.is_low().then(|| self.earliest_news(sheet)).flatten() {
            Some(_) if self.follows_silence => traffic.room_for_pressing_cues(now).max(ONE_CUE_BYTES),
            Some(tick) if tick < present + PRESSES_WITHIN => traffic.room_for_pressing_cues(now),
            _ => traffic.room_for_cues(now),
        }
    }

    /// Until the player has said what they have, they are taken to lack only what is still to come. If they lack
    /// more, their reply says so. That is all that a partner sends, whatever they have said.
    fn next_page(
        &self,
        present: Tick,
        sheet: &CueSheet,
        knows: Knows,
        is_partner: bool,
        most: usize,
    ) -> Page {
        let to_come = sheet.posted().iter().find(|it| it.cue.says.tick >= present);
        let past = to_come.map_or(sheet.last(), |it| CueNumber(it.cue.number.0 - 1));
        let after = self.heard.map_or(past, |heard| if is_partner { heard.max(past) } else { heard });
        let page @ (_, through, _) = self.page_after(after.max(self.broke_off), sheet, knows, most);
        // What has been sent is probably on its way, and must not take the place of what has not.
        let leaves_news = through < sheet.last() && (after..sheet.last()).contains(&self.reached);
        if leaves_news { self.page_after(self.reached, sheet, knows, most) } else { page }
    }

    /// It has at `most` so many bytes, or one cue.
    fn page_after(&self, after: CueNumber, sheet: &CueSheet, knows: Knows, most: usize) -> Page {
        let (mut bytes, mut through, mut cues) = (CueDown::EMPTY_BYTES, sheet.last(), Vec::new());
        let owed = sheet.posted().iter().filter(|it| it.cue.number > after && !it.was_over_by(self.came));
        let (place_bytes, mut places) = (place_bytes(knows, owed.clone()), Vec::new());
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
    fn note_sent(&mut self, now: Time, through: CueNumber, costs: Duration, sheet: &CueSheet) {
        let is_news = std::mem::replace(&mut self.offered, sheet.last()) < sheet.last();
        (self.reached, self.follows_silence) = (self.reached.max(through), false);
        self.unconfirmed_since.get_or_insert(now);
        self.repeats = if is_news { 0 } else { self.repeats.saturating_add(1) };
        self.broke_off = if through < sheet.last() { through } else { CueNumber::default() };
        self.next_repeat =
            now + if self.repeats < QUICK_REPEATS { REPEAT_EVERY } else { REPEAT_SLOWLY_EVERY };
        self.may_send = [now + costs, now + 2 * costs];
    }
}

/// What each of these takes for its place in the set list. Places are sent for all of a page or for none.
fn place_bytes<'a>(knows: Knows, mut page: impl Iterator<Item = &'a Posted>) -> usize {
    let is_placed = knows.has(Knows::LIST_PLACES) && page.any(|it| it.place != ListPlace::NONE);
    if is_placed { ListPlace::BYTES } else { 0 }
}

/// What a partner that has stepped in spends on cues in a tick. It may hear no reply, and then repeats all that are to come.
pub fn partners_bytes(present: Tick, sheet: &CueSheet, player: &Player) -> usize {
    let page = sheet.posted().iter().skip_while(|it| it.cue.says.tick < present);
    let place_bytes = place_bytes(player.knows, page.clone());
    let Some(bytes) = page.map(|it| it.cue.bytes() + place_bytes).reduce(|a, b| a + b) else { return 0 };
    let repeats = 1_000 / REPEAT_EVERY.as_millis() as usize;
    let in_a_second =
        repeats * (MAX_DATAGRAM.min(CueDown::EMPTY_BYTES + bytes) + player.outlet.carrier.overhead());
    in_a_second.min(player.traffic.for_cues(true).unwrap_or(usize::MAX)) / TICKS_PER_SECOND as usize
}

/// Sends the player the cues that they are not known to have, if that is due. Returns whether they wait for room.
#[inline]
pub fn offer(
    now: Time,
    present: impl FnOnce() -> Tick,
    sheet: &CueSheet,
    player: &mut Player,
    outgoing: &mut Outgoing,
) -> bool {
    if !player.cues.is_due(now, sheet, player.traffic.is_shared(now)) {
        return false;
    }
    if !player.is_covered_only() {
        player.cues.go_back_if_lost(now);
    }
    let (present, overhead) = (present(), player.outlet.carrier.overhead());
    let room = player.cues.room(now, present, sheet, &mut player.traffic);
    let most = room.saturating_sub(overhead).min(MAX_DATAGRAM);
    let (page, through, bytes) =
        player.cues.next_page(present, sheet, player.knows, player.is_covered_only(), most);
    // A partner may hear no reply, so it has no use for a page that only asks for one.
    let is_needless = player.is_covered_only() && bytes == CueDown::EMPTY_BYTES;
    if !is_needless && !player.send_within(now, room, Down::Cue(page), outgoing) {
        return true;
    }
    // Cues that take all of their share could never make up for a lost page. So while news waits, one gate may spend twice as much.
    let is_alone = !player.is_covered_only() && !player.traffic.is_shared(now);
    let hurries = is_alone && through.max(player.cues.reached) < sheet.last();
    let micros = 1_000_000 * (bytes + overhead) / (1 + usize::from(hurries));
    let costs = player.traffic.for_cues(player.is_covered_only()).map_or(0, |pace| micros / pace);
    player.cues.note_sent(now, through, Duration::from_micros(costs as u64), sheet);
    false
}

/// Performers' cues on their way to the control group. Each performer repeats theirs until it has a verdict.
#[derive(Debug, Default)]
pub struct CueRelay(Vec<PerformersCue>);

impl CueRelay {
    pub fn hear(
        &mut self,
        now: Time,
        message: CueUp,
        sheet: &CueSheet,
        player: &mut Player,
        outgoing: &mut Outgoing,
    ) {
        let (key, draft) = match message {
            CueUp::Heard(number) => return player.cues.hear(now, number),
            CueUp::Give { body, .. } if body != player.body && !player.is_spectator() => return,
            CueUp::Give { .. } if !player.meter.cues.take(now) => return,
            CueUp::Give { key, draft, .. } => (key, draft),
        };
        let refusal = (player.role != PlayerRole::Performer).then_some(CueRefusal::NotAllowed);
        match sheet.verdict(player.body, key).or(refusal.or(draft.check_size().err()).map(Err)) {
            Some(verdict) => player.send(now, Down::Cue(CueDown::Verdict { key, verdict }), outgoing),
            None if key == player.cues.given || player.meter.new_cues.take(now) => {
                player.cues.given = key;
                self.0.push(PerformersCue { session: player.session, key, draft });
            }
            None => {}
        }
    }

    pub fn wake(&mut self, layout: Layout, out: &mut Out) {
        for cue in self.0.drain(..) {
            layout
                .replicas_of(Group::Control)
                .for_each(|replica| out.send(replica, Proposal::Cue(cue.clone())));
        }
    }
}
