//! Sending frames. In each tick a *round* goes through the players once, as fast as it can: the crowd's indexes
//! then stay in the processor's cache. It goes a slice at a time, so that no input waits long.
//!
//! `select` chooses whom a player sees, `frame` packs that, `bandwidth` keeps each player under their ceiling, and
//! `overload` notices when rounds take too long, and `staleness` when final ticks are too old. `cover` is for the players
//! of other gates. For a `viewer`, `crowd` fills the rest of each packet with the whole crowd, and `congestion` notices a line that is too thin.

mod bandwidth;
mod congestion;
mod cover;
mod crowd;
mod followed;
mod frame;
mod overload;
mod resends;
mod select;
mod staleness;
mod viewer;

use std::time::Duration;

use quayside_wire::{Schedule, TICK, Time, Watch};
use quayside_world::Tick;

pub use self::bandwidth::{BandwidthBudget, MAY_BUNCH_BY};
pub use self::cover::Orphanhood;
use self::cover::{CoverPass, Extras};
pub use self::followed::Friends;
use self::frame::FrameBuilder;
use self::overload::OverloadDetector;
pub use self::select::ShownBodies;
use self::select::Visible;
use self::staleness::Staleness;
pub use self::viewer::Viewer;
use super::connections::{Outgoing, Player, Players, Slot};
use super::cues;
use super::peers::PeerTable;
use super::sessions::{Bill, Duty, Matchmaker, send_a_spectator_away, send_to_a_refuge};
use super::view::{MOST_FINALS_BEHIND, Neighbours, SHOWN_BY, Snapshot, Snapshots};

/// A round starts when its provisional view comes, or if there is none, this long after its tick starts.
const PATIENCE: Duration = SHOWN_BY.saturating_add(Duration::from_millis(3));
/// So many frames take a millisecond or two.
const MOST_SLICE: usize = 128;
/// On a machine so slow that writing and sending a slice takes longer than this, slices get smaller. The rest
/// of the turn does not count: a rush of handshakes would then leave those who are in with hardly any frames.
const LONGEST_SLICE: Duration = Duration::from_millis(8);
/// The same while players' packets wait to be read. An input that waits is refused, and a frame is only late.
const LONGEST_SLICE_WITH_A_QUEUE: Duration = Duration::from_millis(2);
const A_QUEUE: Duration = Duration::from_millis(8);
const LEAST_SLICE: usize = 8;
/// Under a low budget, frames of nothing but final ticks are at least this far apart for each tick that they are to hold.
const APART_FOR_A_TICK: Duration = Duration::from_millis(30);
/// Under a tight budget the player's own gate has left no room for a page of its partner's cues. This much later there is.
const ROOM_FOR_CUES_AFTER: Duration = Duration::from_millis(600);
/// Provisional state gives way to final ticks and to cues, but not for longer than this (P7).
const OWN_STATE_WITHIN: Duration = Duration::from_millis(400);
/// A gate that has been hushed sends no final tick that is older than this, and so late already (P4).
const HUSHED_SENDS_WITHIN: Duration = Duration::from_millis(500);
/// After a partner's frame for a player whose own gate has been silent for long. The next comes well within this.
const ANSWERS_ALONE_FOR: Duration = Duration::from_millis(200);
/// So many final ticks more than usual may come in a round without being a backlog.
const MOST_BUNCHED: u64 = 2;
/// A backlog is long overdue if even its newest tick is this many behind the present.
const LONG_OVERDUE: u64 = 30;
const SORT_PLAYERS_EVERY: u64 = 30;
/// Each new partner costs a handshake, so no more are named in a round than would give everyone one in this many.
const NAMED_WITHIN_ROUNDS: usize = 30;

#[derive(Debug, Default)]
pub struct Egress {
    snapshots: Snapshots,
    cover: CoverPass,
    sent: Tick,
    /// The tick of the round that is under way, or of the last one.
    tick: Tick,
    /// The newest final tick at its start.
    newest_final: Option<Tick>,
    count: u64,
    under_way: Option<SendRound>,
    /// How many times slices have been halved.
    halvings: u32,
    /// How long the last packet that was read in this turn had waited.
    pub queue: Duration,
    /// How long it is until inputs must be read. A slice ends by then.
    pub free_for: Duration,
    /// What the last whole slice took, and whether the one after it was cut short.
    whole_slice_took: Duration,
    was_cut_short: bool,
    strain: OverloadDetector,
    /// Of the newest final tick, and which that was at the last wake.
    staleness: (Staleness, Tick),
    is_behind: bool,
    halting_until: Time,
    /// How many players have been asked to move for stale ticks, until that is told.
    pub sent_on: u32,
    frame: FrameBuilder,
    found: Neighbours,
}

#[derive(Clone, Copy, Debug)]
struct SendRound {
    started: Time,
    last_slice: Time,
    slots: usize,
    next_slot: usize,
    /// The last final tick that had been sent before it, and the first that one of its players so far is still to be sent.
    sent: Tick,
    unsent: Tick,
    /// How many ticks just before it had no round, beyond the rest that an overloaded gate takes.
    missed: u64,
    /// Whether that was so of this round or one just before it, as in a gate that runs only for moments.
    is_halting: bool,
    /// How many ticks it is since the last round.
    ticks: u64,
    /// Whether more ticks than that have become final meanwhile, as when the venue comes back from a wait.
    has_backlog: bool,
    is_long_overdue: bool,
    /// How many more players may be given a new partner.
    namings: usize,
}

impl Egress {
    /// The last slice has been sent.
    pub fn fit_slices(&mut self, now: Time) {
        let longest = if self.queue > A_QUEUE { LONGEST_SLICE_WITH_A_QUEUE } else { LONGEST_SLICE };
        let took = self.under_way.filter(|_| !self.was_cut_short).map(|round| now.since(round.last_slice));
        self.whole_slice_took = took.unwrap_or(self.whole_slice_took);
        match took {
            Some(took) if took > longest && self.slice() > LEAST_SLICE => self.halvings += 1,
            Some(took) if took < longest / 2 => self.halvings = self.halvings.saturating_sub(1),
            _ => {}
        }
        self.queue = Duration::ZERO;
    }

    fn slice(&self) -> usize {
        MOST_SLICE >> self.halvings
    }

    /// How many frames there is time for in this turn.
    fn next_slice(&mut self) -> usize {
        self.was_cut_short = self.free_for < self.whole_slice_took;
        let share =
            if self.was_cut_short { self.free_for.div_duration_f32(self.whole_slice_took) } else { 1.0 };
        ((self.slice() as f32 * share) as usize).max(LEAST_SLICE)
    }

    /// How many players may be sent a packet with nothing but answers in this turn. A gate that is behind has
    /// more answers that miss their frame, and sending each alone would put it further behind.
    pub fn most_lone_answers(&self) -> usize {
        let pace = self.under_way.map(|round| self.strain.pace(round.last_slice.since(round.started)));
        if pace.is_none_or(|pace| pace.allows_lone_answers()) { self.slice() } else { 0 }
    }

    /// An overloaded gate rests in every second tick, if it can.
    fn earliest_next(&self) -> Tick {
        self.tick.next() + u64::from(self.strain.is_overloaded())
    }

    pub fn next_wake(&self, schedule: Schedule) -> Time {
        let next_round = schedule.start_of(self.earliest_next()) + PATIENCE;
        self.under_way.map_or(next_round, |round| round.started).min(self.cover.next_wake())
    }

    /// Whether it is thinning provisional updates, because it cannot keep up (P9).
    pub fn is_overloaded(&self) -> bool {
        self.strain.is_overloaded()
    }

    /// Whether final ticks have been stale for a while by the time that they reach this thread.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Every player who has a partner has been sent every final tick up to this one.
    pub fn sent(&self) -> Tick {
        self.sent
    }

    pub fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    pub fn add(&mut self, snapshot: Snapshot, peers: &PeerTable, players: &mut Players) {
        if let Snapshot::Final(view) = &snapshot {
            // Players who have been sent later ones get it unasked, if it is recent. A partner may have lacked it too.
            let newest = self.snapshots.finals_from(None).next().map_or(view.tick, |newest| newest.tick);
            if (newest - MOST_FINALS_BEHIND..newest).contains(&view.tick) {
                let served = players.iter_mut().filter(|player| !player.is_covered_only());
                served.for_each(|player| player.sight.owe_final(view.tick));
            }
            self.cover.note_final(view.tick, peers);
        }
        self.snapshots.add(snapshot);
    }

    pub fn hear_watch(&self, player: &mut Player, arrived: Time, watch: Watch) {
        viewer::hear_watch(player, arrived, watch, &self.snapshots.pieces);
    }

    pub fn note_peers(&mut self, old: &PeerTable, new: &PeerTable) {
        self.cover.note_table(old, new);
    }

    pub fn wake(
        &mut self,
        now: Time,
        schedule: Schedule,
        may_serve: bool,
        players: &mut Players,
        partners: &mut Matchmaker,
        outgoing: &mut Outgoing,
    ) {
        // A wake after its last slice, so that the time which the shell took to send that slice counts too.
        if let Some(round) = self.under_way.take_if(|round| round.next_slot == round.slots) {
            self.strain.note_round(now.since(round.started));
            self.sent = self.sent.max(round.unsent - 1);
        }
        let present = schedule.tick_at(now);
        // The schedule has restarted if the present is before the last round.
        self.tick = self.tick.min(present);
        let next = schedule.tick_at(now - PATIENCE).max(self.snapshots.round().min(present));
        if self.under_way.is_none() && next >= self.earliest_next() {
            self.start_round(now, next, players);
        }
        let pace = self.strain.pace(self.under_way.map_or(Duration::ZERO, |round| now.since(round.started)));
        let (slice, snapshots) = (self.next_slice(), &self.snapshots);
        let show = Visible { now, schedule, pace, round: self.tick, snapshots };
        let (staleness, seen) = &mut self.staleness;
        if let Some(newest) = snapshots.finals_from(None).next().filter(|newest| newest.tick != *seen) {
            *seen = newest.tick;
            staleness.note(now, show.is_stale(newest.tick));
        }
        self.is_behind = staleness.has_lasted(now);
        let mut sender = Sender {
            show,
            may_serve,
            extras: Extras::default(),
            frame: &mut self.frame,
            found: &mut self.found,
            outgoing,
        };
        let (newest, mut has_orphans) = (*seen, false);
        self.cover.advance(now, players.slots(), slice, |slot| {
            let player = players.at(Slot(slot as u32))?;
            if player.has_moved_on && player.is_covered_only() {
                sender.skip_backlog(player);
            }
            let last = cover::aim(player, &partners.peers, newest);
            has_orphans |= player.is_covered_only() && player.orphanhood.holds();
            let last = last?;
            sender.extras = cover::extras(player, &partners.peers);
            if sender.extras.grid {
                player.answers_alone_until = now + ANSWERS_ALONE_FOR;
            }
            sender.send_finals(player, last);
            sender.extras = Extras::default();
            Some(if player.traffic.is_low() { player.next_pair } else { now })
        });
        self.cover.has_orphans |= has_orphans;
        if let Some(round) = &mut self.under_way {
            self.sent_on += round.send_slice(slice, self.is_behind, &mut sender, players, partners);
        }
    }

    fn start_round(&mut self, now: Time, tick: Tick, players: &mut Players) {
        if self.count.is_multiple_of(SORT_PLAYERS_EVERY) {
            players.sort();
        }
        let (missed, ticks) = (tick.since(self.earliest_next()), tick.since(self.tick));
        if missed > 0 {
            self.halting_until = now + 3 * TICK;
        }
        let newest = self.snapshots.finals_from(None).next().map(|newest| newest.tick);
        let has_backlog = std::mem::replace(&mut self.newest_final, newest)
            .is_some_and(|before| newest > Some(before + ticks + MOST_BUNCHED));
        (self.tick, self.count) = (tick, self.count + 1);
        self.under_way = Some(SendRound {
            started: now,
            last_slice: now,
            slots: players.order().len(),
            next_slot: 0,
            sent: self.sent,
            missed,
            is_halting: now < self.halting_until,
            ticks,
            has_backlog,
            is_long_overdue: newest.is_some_and(|newest| newest + LONG_OVERDUE < tick),
            unsent: newest.unwrap_or(self.sent).next(),
            namings: players.served().div_ceil(NAMED_WITHIN_ROUNDS),
        });
    }
}

impl SendRound {
    /// Goes on until it has sent `most` frames. Returns how many players it has asked to move.
    fn send_slice(
        &mut self,
        most: usize,
        is_behind: bool,
        sender: &mut Sender,
        players: &mut Players,
        partners: &mut Matchmaker,
    ) -> u32 {
        let (now, mut frames, mut sent_on) = (sender.show.now, 0, 0);
        // Even if nobody is left to wait: the partner of one who has just gone goes on from what is said to have been sent.
        if !sender.may_serve {
            self.unsent = self.sent.next();
        }
        while frames < most && self.next_slot < self.slots {
            let slot = players.order()[self.next_slot];
            self.next_slot += 1;
            let Some(player) = players.at(slot) else { continue };
            if player.is_covered_only() {
                // They may come here in the midst of it, and their gate's last second is then far from evenly spent.
                if self.has_backlog && self.is_long_overdue {
                    player.traffic.expect_a_backlog(now, true);
                }
                continue;
            }
            frames += 1;
            if self.missed > 0 {
                FrameBuilder::owe_grid_for(player, self.missed);
            }
            player.over_pace = player.traffic.spare(now) == 0;
            let next_final = player.sight.next_final;
            match &mut player.duty {
                Duty::Serve(partnership) => {
                    if self.has_backlog {
                        player.traffic.expect_a_backlog(now, self.is_long_overdue);
                    }
                    self.namings -= usize::from(self.namings > 0 && partners.review(partnership));
                    sender.show.skip_covered(&mut player.sight, |tick| {
                        partnership.has_covered(tick, &partners.peers)
                    });
                    let (is_ready, may_be_covered) =
                        (partnership.is_ready(), partnership.may_be_covered(now, &partners.peers));
                    let billed = partnership.bill(self.ticks, may_be_covered, &partners.peers);
                    sender.bill(player, billed, may_be_covered, (self.ticks - self.missed) as usize);
                    player.tell_partner(now, partners, sender.outgoing);
                    let had_room = sender.send_frame(player, may_be_covered);
                    // Partners step in for everyone, and could do nothing for one whom their own traffic has held back.
                    let unsent = player.sight.next_final.filter(|&it| is_ready && had_room && it > self.sent);
                    self.unsent = unsent.map_or(self.unsent, |it| it.min(self.unsent));
                    // While there is time for every frame, only their own line can hold one player back.
                    if !sender.show.pace.is_thin() && !self.is_halting {
                        player.sight.staleness.note(now, false);
                    } else if let Some(next) = player.sight.next_final.filter(|&next| Some(next) > next_final)
                    {
                        player.sight.staleness.note(now, sender.show.is_stale(next - 1));
                    }
                    if is_behind || player.sight.staleness.has_lasted(now) {
                        sent_on += u32::from(send_to_a_refuge(now, player, partners, sender.outgoing));
                    }
                }
                Duty::Spectate => {
                    sender.send_frame(player, false);
                    let has_none = sender.show.snapshots.finals_from(None).next().is_none();
                    if has_none || self.is_long_overdue {
                        sent_on += u32::from(send_a_spectator_away(now, player, sender.outgoing));
                    }
                }
                Duty::Hushed { sends_finals: true } => {
                    sender.skip_backlog(player);
                    sender.send_finals(player, Tick(u64::MAX));
                }
                _ => {}
            }
            let owed_by = player.owed_by;
            players.note_owed_by(slot, owed_by);
        }
        self.last_slice = now;
        sent_on
    }
}

/// Writes frames, from one moment's snapshots.
struct Sender<'a> {
    show: Visible<'a>,
    /// If not, rounds go on and send nothing, so partners hear that no final tick was sent.
    may_serve: bool,
    /// For the player who is being covered.
    extras: Extras,
    frame: &'a mut FrameBuilder,
    found: &'a mut Neighbours,
    outgoing: &'a mut Outgoing,
}

impl Sender<'_> {
    /// Counts so many ticks from the player's partner. Those beyond the `usual` number for a round are from a stall.
    /// Then holds back room for the final ticks that are to come.
    fn bill(&self, player: &mut Player, Bill { ticks, told }: Bill, may_be_covered: bool, usual: usize) {
        let Visible { now, schedule, snapshots, .. } = self.show;
        let mut partners = 0;
        if ticks + told > 0 {
            let cues = cues::partners_bytes(schedule.tick_at(now), &snapshots.cues, player);
            let band =
                FrameBuilder::performers_bytes(snapshots.provisional(self.show.round).performers.len());
            let band = band >> u8::from(player.traffic.is_low());
            let grid = if player.traffic.is_low() { 0 } else { FrameBuilder::grid_bytes_a_tick() };
            let (bytes, recent) = (FrameBuilder::cover_bytes(player) + band + cues + grid, ticks.min(usual));
            let may_stand_in = player.viewer.as_ref().is_some_and(|it| it.may_be_asking_their_partner(now));
            let whole_packet = viewer::STANDING_IN_BYTES + player.outlet.carrier.overhead() + cues;
            let for_the_crowd = if may_stand_in { whole_packet.saturating_sub(bytes) } else { 0 };
            // Ticks are billed as halves of pairs, but a partner that steps in now and then sends them singly.
            let singles = if player.traffic.is_low() { told * bytes / 3 } else { 0 };
            player.traffic.spend_for_a_partner(
                now,
                (ticks - recent) * bytes + singles,
                recent * (bytes + for_the_crowd),
            );
            // The performers go with this gate's final ticks too.
            partners =
                if may_be_covered { bytes + if player.traffic.is_low() { 0 } else { band } } else { 0 };
        }
        // The full budget has room to spare while only one gate sends.
        let is_short = may_be_covered || player.traffic.for_cues(false).is_some();
        player.traffic.hold_back_for_finals(
            now,
            if is_short { FrameBuilder::cover_bytes(player) + partners } else { 0 },
        );
    }

    /// For one who has moved on. A backlog is the new gate's to send. From both it would pass the ceiling.
    fn skip_backlog(&self, player: &mut Player) {
        let fresh = self.show.schedule.tick_at(self.show.now - HUSHED_SENDS_WITHIN).next();
        player.sight.next_final = player.sight.next_final.max(Some(fresh));
    }

    /// Returns whether the player's traffic had room for the frame.
    fn send_frame(&mut self, player: &mut Player, may_be_covered: bool) -> bool {
        if !self.may_serve {
            return true;
        }
        let Visible { now, pace, .. } = self.show;
        // A lower budget may never have room for a page of cues, unless provisional state gives way.
        let gives_way = self.offer_cues(player) && player.traffic.for_cues(false).is_some();
        let ticks = pace.period().div_duration_f32(TICK).round() as usize;
        let is_low = may_be_covered && player.traffic.is_low();
        let is_narrow = (is_low || player.traffic.is_narrow()) && !pace.is_thin();
        if is_narrow && self.show.may_wait(&player.sight) {
            return !is_low;
        }
        // The partner may not be sending after all, so provisional state must not take the room of the next final ticks.
        let needed = FrameBuilder::cover_bytes(player) * if is_low { 8 } else { 3 };
        if gives_way && player.is_spectator() {
            return true;
        } else if gives_way
            || (may_be_covered && player.traffic.room(now) + player.traffic.held_back() < needed)
        {
            // One who waits for their pair must not keep the partner sending, as that takes the room of everything else.
            return self.send_finals(player, Tick(u64::MAX)) && !is_low;
        }
        let before = (player.sight.next_final, player.sight.shown);
        self.frame.begin(now, player, pace);
        let ticks = if player.is_spectator() {
            self.show.choose_around_camera(player, self.frame, self.found);
            ticks + usize::from(is_narrow)
        } else if is_narrow {
            self.show.choose_pair(player, self.frame, self.found)
        } else {
            self.show.choose(player, self.frame, self.found);
            ticks
        };
        let chosen = player.sight.next_final;
        if let Some(in_packet) = self.finish(player, before) {
            viewer::fill_packet(player, now, ticks, in_packet, &self.show.snapshots.pieces, self.outgoing);
        } else if player.sight.next_final != chosen {
            return self.send_finals(player, Tick(u64::MAX)) && !player.traffic.is_low();
        }
        player.sight.next_final == chosen
    }

    /// Sends the final ticks up to `last`, and nothing else that can wait, but for a partner's extras. Returns whether any were sent.
    fn send_finals(&mut self, player: &mut Player, last: Tick) -> bool {
        if !self.may_serve {
            return false;
        }
        let has_just_stepped_in = player.is_covered_only() && self.show.now > player.next_pair + TICK * 4;
        if has_just_stepped_in && player.traffic.is_tight() {
            player.cues.wait_until(self.show.now + ROOM_FOR_CUES_AFTER);
        }
        // Under a low budget cues are left to the new gate.
        if !(player.traffic.is_low() && matches!(player.duty, Duty::Hushed { .. })) {
            self.offer_cues(player);
        }
        let (first, is_low) = (player.sight.next_final, player.traffic.is_low());
        if is_low && self.show.now < player.next_pair {
            return false;
        }
        // A low budget has little room reserved for a partner that is behind.
        let most_frames = if is_low && player.is_covered_only() { 2 } else { usize::MAX };
        for _ in 0..most_frames {
            let next_final = player.sight.next_final;
            let owes_own = matches!(player.duty, Duty::Serve(_)) && self.show.now >= player.sight.own_due;
            if !(owes_own && self.send_some_finals(player, last, true)) {
                self.send_some_finals(player, last, false);
            }
            if player.sight.next_final == next_final {
                return next_final != first;
            }
            player.next_pair = self.show.now + APART_FOR_A_TICK * player.traffic.finals_together() as u32;
            if player.traffic.is_tight() && !self.show.has_overdue(&player.sight) {
                break;
            }
        }
        true
    }

    /// Returns whether the frame was sent.
    fn send_some_finals(&mut self, player: &mut Player, last: Tick, with_own: bool) -> bool {
        let before = (player.sight.next_final, player.sight.shown);
        self.frame.begin(self.show.now, player, self.show.pace);
        self.frame.hold_only_finals(self.extras.grid);
        if with_own {
            self.show.choose_own(player, self.frame, self.found);
        }
        self.show.choose_only_finals(player, last, self.frame, self.found);
        let sent = self.finish(player, before);
        if let Some(in_packet) = sent.filter(|_| self.extras.whole_crowd) {
            viewer::fill_packet(
                player,
                self.show.now,
                1,
                in_packet,
                &self.show.snapshots.pieces,
                self.outgoing,
            );
        }
        sent.is_some()
    }

    /// Returns whether they wait for room.
    fn offer_cues(&mut self, player: &mut Player) -> bool {
        let Visible { now, schedule, snapshots, .. } = self.show;
        cues::offer(now, || schedule.tick_at(now), &snapshots.cues, player, self.outgoing)
    }

    /// If the frame does not fit the player's traffic, its final ticks wait for the next, and the player has been shown only what they had `before`.
    /// If it is sent, returns how many bytes its last packet holds.
    fn finish(&mut self, player: &mut Player, before: (Option<Tick>, u64)) -> Option<usize> {
        if !self.frame.fits(self.show.now, player) {
            (player.sight.next_final, player.sight.shown) = before;
            return None;
        }
        if self.frame.shows_own {
            player.sight.own_due = self.show.now + OWN_STATE_WITHIN;
        }
        self.frame.send(self.show.now, player, &self.show.snapshots.grid, self.outgoing)
    }
}
