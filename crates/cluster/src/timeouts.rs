//! The time-outs that depend on each other, most of them in different parts. Each group ends with its relations, and
//! with what would go wrong without each, so a change that breaks one does not compile.
//!
//! A time-out that stands alone stays beside the code that uses it.

use std::time::Duration;

use quayside_wire::{FINAL_WITHIN, INPUT_WINDOW, TICK};
use quayside_world::TICKS_PER_SECOND;

/// From a tick's start to the seal of its events.
pub const SEAL_EVENTS_AFTER: Duration = Duration::from_millis(100);

// A tick's last inputs: from a gate to the seal.

/// Busy frontends look for packets at the same moments, so the first one's inputs wait this long for the others'.
pub const GATHER_FOR: Duration = Duration::from_micros(700);
/// They look this long before a window closes, and again as it does. Its inputs then leave without waiting for a beat.
pub const LAST_CALL: Duration = Duration::from_millis(2);
/// From a batch's leaving its gate until the leader has decided it.
pub const ON_ITS_WAY_FOR: Duration = Duration::from_micros(2_500);
/// A window closes as a frame starts. This long after that the last batch is in, and replicas send owners their previews.
pub const PREVIEW_AFTER: Duration = GATHER_FOR.saturating_add(ON_ITS_WAY_FOR);
/// A tick is sealed this long after its window closes, for an input that reached its gate just inside it.
pub const GRACE: Duration = Duration::from_millis(8);

const _: () = {
    assert!(
        2 * micros(GATHER_FOR) < micros(GRACE),
        "gathering would use up the time that an input has to reach the log"
    );
    assert!(micros(PREVIEW_AFTER) < micros(GRACE), "a preview would come no sooner than the seal");
    assert!(micros(GATHER_FOR) < micros(LAST_CALL), "a last call would be gathered until after the window");
    assert!(
        micros(INPUT_WINDOW) + micros(GRACE) + micros(TICK) < micros(FINAL_WITHIN),
        "a sealed tick would have no time to be stepped"
    );
};

// A shard that is sent more than it can do (P9).

/// The longest that a seal waits for inputs which have reached the leader, and which it has had no time for.
pub const SEAL_WAITS_FOR: Duration = Duration::from_millis(30);
/// A gate whose inputs have been left over in every wake for this long is told that the shard is backlogged, and as often again.
pub const BACKLOGGED_AFTER: Duration = Duration::from_millis(100);
/// An input that has waited this long unread, or at a follower, is dropped. It is longer than a first election takes, with a second candidate.
pub const INTAKE_KEEPS_FOR: Duration = Duration::from_millis(200);
/// A backlogged shard is sent no input again sooner than this. Its leader keeps what it has read for as long.
pub const BACKLOGGED_RESEND_AFTER: Duration = Duration::from_millis(400);
/// For this long after the shard last said so, a gate tells its players.
pub const BACKLOG_BELIEVED_FOR: Duration = Duration::from_millis(350);
/// And for this long it limits its retries.
pub const RETRIES_LIMITED_FOR: Duration = Duration::from_secs(1);

const _: () = {
    assert!(
        micros(INPUT_WINDOW) + micros(GRACE) + micros(SEAL_WAITS_FOR) + micros(TICK) < micros(FINAL_WITHIN),
        "a seal that has waited would make its tick late"
    );
    assert!(micros(BACKLOGGED_AFTER) < micros(INTAKE_KEEPS_FOR), "inputs would be dropped without a warning");
    assert!(
        micros(INTAKE_KEEPS_FOR) < micros(BACKLOGGED_RESEND_AFTER),
        "a backlogged shard would be sent what it still has"
    );
    assert!(
        micros(INPUT_WINDOW) + micros(GRACE) + micros(SEAL_WAITS_FOR) < micros(BACKLOGGED_RESEND_AFTER),
        "a leader would drop inputs that it could still accept"
    );
    assert!(
        outlasts(BACKLOG_BELIEVED_FOR, BACKLOGGED_AFTER, 2),
        "two lost warnings would have players copy every input to their partners"
    );
};

// Partners (`gate::peers`).

/// From the tick's start. A gate that keeps up has sent it by [`FINAL_WITHIN`], and the limit at a player is 500 ms.
pub const SENT_BY: Duration = FINAL_WITHIN.saturating_add(Duration::from_millis(30));
/// A partner sends a tick that a gate has had a round with only if that has not said by now that it has sent it. A round may begin just before [`SENT_BY`].
pub const COVERED_BY: Duration = SENT_BY.saturating_add(Duration::from_millis(25));
/// A gate's heartbeats to its partners come with each tick, and this often while there are none.
pub const GATE_HEARTBEAT_EVERY: Duration = Duration::from_millis(45);
/// How long a partner's word that it is not covering holds.
pub const QUIET_FOR: Duration = Duration::from_millis(75);
/// A partner that is silent for this long is replaced. Sooner, and each stall would cost its players a handshake.
pub const LOST_AFTER: Duration = Duration::from_millis(1_200);
/// A final tick that would be older than this by a player's next frame is overdue. A narrow line then gets a frame out of
/// turn, and an overloaded gate leaves out provisional state. The guard is 450 ms.
pub const FINAL_SENT_BY: Duration = Duration::from_millis(400);

const _: () = {
    assert!(
        micros(FINAL_SENT_BY) < micros(SENT_BY),
        "a partner would cover ticks that a sound gate is only holding for the next frame"
    );
    assert!(
        micros(COVERED_BY) + micros(TICK) < 500_000,
        "a covered tick would be older than a player is promised (P4)"
    );
    assert!(
        micros(TICK) < micros(GATE_HEARTBEAT_EVERY),
        "a show that is running would have needless heartbeats"
    );
    assert!(
        micros(GATE_HEARTBEAT_EVERY) < micros(QUIET_FOR),
        "a gate would leave room for a quiet partner between two heartbeats"
    );
    assert!(
        outlasts(LOST_AFTER, GATE_HEARTBEAT_EVERY, 20),
        "a short stall would cost a gate's players their partners"
    );
};

// A gate that is slow while its partners are not (`gate::lag`).

/// From the tick's start. A tick that is sent later than this is stale.
pub const STALE_AFTER: Duration = SENT_BY.saturating_add(TICK);
/// From a tick's announcement, for a hop and for indexing it. Only the rest is a gate's lag.
pub const LAG_FORGIVEN: Duration = Duration::from_millis(15);
/// Any more counts as this much, so that an outage is forgotten within seconds.
pub const MOST_LAG: Duration = Duration::from_millis(250);
/// No thread is found slow sooner, and one whose ticks are all stale is then. The rest of P7's 2 s is for its players' way.
pub const SLOW_AFTER: Duration = Duration::from_millis(500);
/// How long a partner's word of its lag holds.
pub const LAG_BELIEVED_FOR: Duration = Duration::from_millis(300);

const _: () = assert!(
    micros(LAG_BELIEVED_FOR) + 2 * micros(GATE_HEARTBEAT_EVERY) < micros(SLOW_AFTER),
    "as the whole venue fell behind, gates would send each other their players"
);

// A gate's subscription to the directors.

/// How often a gate asks the directors to go on announcing ticks to it, and tells them its load.
pub const RENEW_ANNOUNCEMENTS_EVERY: Duration = Duration::from_millis(200);
/// To a director, a gate that has been silent for this long is gone.
pub const ANNOUNCEMENTS_SENT_FOR: Duration = Duration::from_secs(2);
/// A gate that has missed two reports of its load is sent nobody.
pub const LOAD_FRESH_FOR: Duration = Duration::from_millis(500);

const _: () = {
    assert!(
        outlasts(ANNOUNCEMENTS_SENT_FOR, RENEW_ANNOUNCEMENTS_EVERY, 2),
        "two lost renewals would stop a gate's announcements and scenes"
    );
    assert!(
        outlasts(LOAD_FRESH_FOR, RENEW_ANNOUNCEMENTS_EVERY, 1),
        "one lost report would close a gate to referrals"
    );
};

// The venue's room (`director::room`).

/// How often a part tells the directors how busy it is.
pub const LOAD_TOLD_EVERY: Duration = RENEW_ANNOUNCEMENTS_EVERY;
/// Of a tick's 33 ms, for one provisional pass over each of a node's lots. The rest is for hiccups.
pub const FRAME_BUDGET: Duration = Duration::from_millis(24);
/// The processor time that a lot's owner should spend on it in a tick, in both lanes. Lots are added before their mean is more. So a
/// crowd can become twice as dear at once, or a machine lose half its time, and no frame is missed.
pub const LOT_TIME: Duration = Duration::from_millis(12);
/// One is also added for any single lot that takes longer.
pub const HEAVIEST_LOT_TIME: Duration = Duration::from_millis(20);
/// How long the control group goes by a director's count of the places.
pub const PLACES_BELIEVED_FOR: Duration = Duration::from_secs(1);

const _: () =
    assert!(micros(HEAVIEST_LOT_TIME) < micros(FRAME_BUDGET), "a lot would be strained before it was cut");
const _: () = assert!(
    outlasts(PLACES_BELIEVED_FOR, FATAL_SILENCE, 2),
    "a change of director would let in everyone who is waiting"
);

// Directors: who is alive, and who leads.

/// How often a node with lanes tells the directors how it is.
pub const NODE_HEARTBEAT_EVERY: Duration = Duration::from_millis(50);
/// A director misses a node or a director that has been silent for this long. A node's understudies carry the show meanwhile.
pub const FATAL_SILENCE: Duration = Duration::from_millis(200);
/// How often a spare, of which there may be hundreds, tells the directors how it is.
pub const SPARE_HEARTBEAT_EVERY: Duration = Duration::from_millis(200);
/// How often a dormant spare tells the directors how it is. A wake costs a tenth of a millisecond,
/// and 350 spares took a core between them.
pub const DORMANT_HEARTBEAT_EVERY: Duration = Duration::from_secs(1);
/// A machine counts as one that can step lots for this long after a heartbeat from it.
pub const MACHINE_COUNTS_FOR: Duration = Duration::from_millis(250);
/// A director that has counted too few for this long calls the archives as verifiers. The rest of P7's 2 s is for catching up.
pub const CALL_VERIFIERS_AFTER: Duration = Duration::from_millis(250);
/// A verifier goes on for this long after its last call.
pub const VERIFIER_STAYS_FOR: Duration = Duration::from_millis(1500);
/// How often a leader of the control group that may seal no more tells the directors so.
pub const WAITING_EVERY: Duration = Duration::from_millis(50);
/// The control group seals every tick, and a log that waits says so nearly as often. This long without either
/// breaks a director's contact.
pub const BLACKOUT: Duration = Duration::from_millis(180);
/// Back in contact, a director judges nobody until it has had time to hear from everybody.
pub const SETTLE_AFTER_BLACKOUT: Duration = Duration::from_millis(300);
/// How often a director tells the others how it is.
pub const DIRECTOR_HEARTBEAT_EVERY: Duration = Duration::from_millis(50);
/// A director's word of whom it hears counts for this long. It outlasts two retransmissions of one packet, and leaves most of
/// P7's 2 s to a director that is left alone.
pub const VOTE_COUNTS_FOR: Duration = Duration::from_millis(800);

const _: () = {
    assert!(
        outlasts(FATAL_SILENCE, NODE_HEARTBEAT_EVERY, 2),
        "two lost heartbeats would cost a node its lanes"
    );
    assert!(
        outlasts(MACHINE_COUNTS_FOR, SPARE_HEARTBEAT_EVERY, 0)
            && outlasts(CALL_VERIFIERS_AFTER, SPARE_HEARTBEAT_EVERY, 0),
        "a director would call verifiers before it had heard the spares"
    );
    assert!(
        outlasts(VERIFIER_STAYS_FOR, FATAL_SILENCE, 4),
        "a change of director would send the verifiers home"
    );
    assert!(outlasts(BLACKOUT, WAITING_EVERY, 2), "a log that waits would seem to be gone");
    assert!(
        outlasts(SETTLE_AFTER_BLACKOUT, SPARE_HEARTBEAT_EVERY, 0),
        "a director would judge spares that it has had no time to hear"
    );
    assert!(
        outlasts(FATAL_SILENCE, DIRECTOR_HEARTBEAT_EVERY, 2),
        "two lost heartbeats would change the leading director"
    );
};

// Raft: heartbeats and elections.

/// The longest that a leader sends its followers nothing.
pub const RAFT_HEARTBEAT_EVERY: Duration = Duration::from_millis(10);
/// A follower that has heard its leader within this time refuses pre-votes.
pub const LEASE: Duration = Duration::from_millis(21);
/// The first replica in the order campaigns after this much silence, and each of the others a little later.
pub const FIRST_CAMPAIGNS_AFTER: Duration = Duration::from_millis(31);
/// A leader that has not heard a majority for this long steps down.
pub const QUORUM_PATIENCE: Duration = Duration::from_millis(200);

const _: () = {
    assert!(
        outlasts(LEASE, RAFT_HEARTBEAT_EVERY, 1),
        "one lost heartbeat would let a follower vote against its leader"
    );
    assert!(
        micros(LEASE) + micros(RAFT_HEARTBEAT_EVERY) <= micros(FIRST_CAMPAIGNS_AFTER),
        "the first to campaign would be refused by followers who heard one heartbeat more"
    );
    assert!(
        micros(FIRST_CAMPAIGNS_AFTER) < micros(QUORUM_PATIENCE),
        "a leader would step down before anyone had missed it"
    );
};

// A part that is cut off from the control group's leader (`crate::detour`).

/// A part hails a leader that has answered nothing for this long, and then so often.
pub const HAIL_AFTER: Duration = Duration::from_millis(150);
pub const HAIL_EVERY: Duration = Duration::from_millis(50);
/// Replicas go on passing things on for this long after they were last asked to.
pub const DETOUR_KEPT_FOR: Duration = Duration::from_millis(250);

const _: () = {
    assert!(outlasts(HAIL_AFTER, RENEW_BAN_LEASE_EVERY, 0), "every gate would hail a sound leader");
    assert!(outlasts(DETOUR_KEPT_FOR, HAIL_EVERY, 2), "two lost hails would end a detour");
};

// Bans (`gate::sessions::ban_lease`).

/// A gate serves players for this long after it last asked about bans and had a majority's answer.
pub const BAN_LEASE: Duration = Duration::from_millis(880);
pub const RENEW_BAN_LEASE_EVERY: Duration = Duration::from_millis(100);
/// This long after an entry is committed, no gate has a lease that was given without it.
pub const OLD_LEASES_END_WITHIN: Duration = Duration::from_secs(1);

const _: () = {
    assert!(
        micros(BAN_LEASE) * 10 / 9 < micros(OLD_LEASES_END_WITHIN) - 10_000,
        "by a clock that is falling back by a tenth, a ban would take over a second"
    );
    assert!(
        micros(BAN_LEASE) > 2 * micros(RENEW_BAN_LEASE_EVERY) + 2 * micros(QUORUM_PATIENCE),
        "replacing the control group's leader would stop every gate"
    );
};

// A player who falls silent (P6).

/// How often a gate tells the shards whom it has heard.
pub const REPORT_HEARD_EVERY: Duration = Duration::from_millis(200);
/// An intent lapses after P6's 2 s, less the time between two scans. The lapse goes into the oldest open tick, which began 0.3 s before.
pub const LAPSE_AFTER: Duration = Duration::from_millis(1_900);
/// How often a shard's leader looks for silent players.
pub const SCAN_EVERY: Duration = Duration::from_millis(100);
/// A replica that has not scanned for this long was paused or did not lead, or its clock has jumped. It listens
/// before it calls anyone silent whose gates it has not heard all the while: for as long again, if its group has been away.
pub const LISTEN_FOR: Duration = Duration::from_millis(500);

const _: () = {
    assert!(micros(LAPSE_AFTER) + micros(SCAN_EVERY) <= 2_000_000, "an intent would outlast its promise");
    assert!(
        outlasts(LISTEN_FOR, REPORT_HEARD_EVERY, 1),
        "a new leader would take players for silent before their gates had reported"
    );
};

// A stop.

/// For how long a replica takes nothing new after a `Closing`. It then opens again by itself, as the stop may be off.
pub const CLOSED_FOR: Duration = Duration::from_secs(1);

// A player who is away.

/// How often a frontend ages its seats. It counts these as seconds.
pub const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// How often it tells the control group who is there.
pub const ROLL_EVERY_SWEEPS: u64 = 3;
/// When no gate has spoken for this long, it is the venue that is away and not its players.
pub const GATES_SILENT_TICKS: u64 = 15 * TICKS_PER_SECOND;
/// How long a shard remembers an answer: P2's 60 s, and the most by which seals that are catching up can outrun the clock.
pub const ANSWERS_KEPT_TICKS: u64 = 65 * TICKS_PER_SECOND;
/// How long a body stays once no gate has named its player: 90 s from when their gate lost them, which may be up to a
/// roll later, and a sweep for a roll that is late.
pub const SHOWN_OUT_TICKS: u64 = (90 + ROLL_EVERY_SWEEPS + 1) * TICKS_PER_SECOND;
/// A client repeats its hello several times a second. One that has not for this long wants no body any more.
pub const JOIN_BELIEVED_FOR: Duration = Duration::from_secs(10);
/// How long the control group remembers a session that has ended.
pub const SESSIONS_KEPT_TICKS: u64 = 120 * TICKS_PER_SECOND;

const _: () = {
    assert!(micros(SWEEP_EVERY) == 1_000_000, "seats would not be aged in seconds");
    assert!(
        3 * ROLL_EVERY_SWEEPS * TICKS_PER_SECOND < GATES_SILENT_TICKS,
        "two lost rolls would be taken for an outage"
    );
    assert!(GATES_SILENT_TICKS < SHOWN_OUT_TICKS, "an outage of the gates would show everybody out");
    assert!(
        ANSWERS_KEPT_TICKS < SHOWN_OUT_TICKS,
        "a player who is back in time for their answers would find no body"
    );
    assert!(
        ANSWERS_KEPT_TICKS < SESSIONS_KEPT_TICKS,
        "a session that has ended could not ask for its answers"
    );
    assert!(
        2 * micros(JOIN_BELIEVED_FOR) < SESSIONS_KEPT_TICKS * micros(TICK),
        "a stray copy of a join could begin its session again"
    );
};

/// Whether a time-out outlasts so many `lost` messages in a row, of those that are sent `every` so often.
const fn outlasts(timeout: Duration, every: Duration, lost: u64) -> bool {
    micros(timeout) > (lost + 1) * micros(every)
}

const fn micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}
