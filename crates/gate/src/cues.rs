//! Getting each cue to each player, and a performer's cues to the log.

use std::time::Duration;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::cue_sheet::{CueSheet, PerformersCue};
use quayside_wire::{CueDown, CueRefusal, CueUp, Down, MAX_DATAGRAM, Time};
use quayside_world::{PlayerRole, Tick};

use super::Out;
use super::outgoing::Outgoing;
use super::players::Player;

/// Under a lower budget, the player's own gate spends at most one part in so many of it on cues, and their partner in so many.
const ONE_IN: [usize; 2] = [4, 16];

/// Sends the player the cues that they are not known to have, if that is due. Returns whether they wait for room.
#[inline]
pub fn offer(
    now: Time,
    present: impl FnOnce() -> Tick,
    sheet: &CueSheet,
    player: &mut Player,
    outgoing: &mut Outgoing,
) -> bool {
    if !player.cues.is_due(now, sheet, player.traffic.is_shared()) {
        return false;
    }
    if !player.is_covered_only() {
        player.cues.go_back_if_lost(now);
    }
    let (present, overhead) = (present(), player.outlet.carrier.overhead());
    let room = player.traffic.room_beside_finals(now).saturating_sub(player.traffic.kept_from_cues(now));
    let most = room.saturating_sub(overhead).min(MAX_DATAGRAM);
    let (page, through, bytes) = player.cues.next_page(present, sheet, player.is_covered_only(), most);
    // A partner may hear no reply, so it has no use for a page that only asks for one.
    let is_needless = player.is_covered_only() && bytes == CueDown::EMPTY_BYTES;
    if !is_needless && !player.send_within(now, room, Down::Cue(page), outgoing) {
        return true;
    }
    // Cues that take all of their share could never make up for a lost page. So while news waits, one gate may spend twice as much.
    let is_alone = !player.is_covered_only() && !player.traffic.is_shared();
    let hurries = is_alone && through.max(player.cues.reached) < sheet.last();
    let micros = 1_000_000 * (bytes + overhead) / (1 + usize::from(hurries));
    let pace = player.traffic.budget() / ONE_IN[usize::from(player.is_covered_only())];
    let costs = if player.traffic.is_full() && !hurries { 0 } else { micros / pace };
    player.cues.note_sent(now, through, Duration::from_micros(costs as u64), sheet);
    if hurries {
        player.cues.go_on_at_once(now);
    }
    if player.traffic.is_shared() && player.traffic.is_short() {
        player.cues.spare_repeats(now);
    }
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
        let cue = match message {
            CueUp::Heard(number) => return player.cues.hear(now, number),
            CueUp::HeardAgain { heard, had } => {
                player.cues.had = had;
                return player.cues.hear(now, heard);
            }
            CueUp::Give { body, .. } if body != player.body && !player.is_spectator() => return,
            CueUp::Give { .. } if !player.meter.cues.take(now) => return,
            CueUp::Give { key, draft, .. } => PerformersCue::new(player.session, key, draft),
        };
        let key = cue.key;
        let refusal = (player.role != PlayerRole::Performer).then_some(CueRefusal::NotAllowed);
        match sheet.verdict(player.body, &cue).or(refusal.or(cue.draft.check_size().err()).map(Err)) {
            Some(verdict) => player.reply(now, Down::Cue(CueDown::Verdict { key, verdict }), outgoing),
            None if key == player.cues.given || player.meter.new_cues.take(now) => {
                player.cues.given = key;
                self.0.push(cue);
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
