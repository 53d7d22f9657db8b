//! What each table holds of one player. A row starts a cache line, and what is seldom used is in a table of its own.

use quayside_cluster::protocol::ids::{Epoch, SessionKey};
use quayside_cluster::protocol::message::Admitted;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{FrameReceipt, Seat, Time, Watch};
use quayside_world::{BodyId, PlayerRole, Tick};

use super::answers::RecentAnswers;
use super::bandwidth::{BandwidthBudget, Share};
use super::cue_cursor::CueCursor;
use super::followed::Friends;
use super::heard::LastHeard;
use super::input_count::InputCount;
use super::meter::PlayerMeter;
use super::orphanhood::Orphanhood;
use super::partnership::Duty;
use super::sight::ShownBodies;
use super::viewer::Viewer;
use crate::outgoing::{Outlet, Reservation, SeatAttempt};

/// Who a player is, where they sit, and when they were last heard and will next be written to.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub session: SessionKey,
    /// For a spectator, a number that no body has, by which this gate knows them.
    pub body: BodyId,
    pub epoch: Epoch,
    pub role: PlayerRole,
    pub outlet: Outlet,
    pub seat: Seat,
    pub attempt: u32,
    /// Others sat on its connection when it came in.
    pub shares: bool,
    pub heard: LastHeard,
    /// For how many seconds it has said nothing.
    pub silent: u8,
    /// When its next frame is expected.
    pub next_frame: Time,
    /// When what is owed stops waiting to share a packet with that frame.
    pub owed_by: Time,
    /// In the last round, its traffic had nothing to spare.
    pub over_pace: bool,
    /// Its path is full, and takes only five packets a second.
    pub is_jammed: bool,
    /// Their last inputs went to both of their gates at once, and the partner is to answer them.
    pub is_hedged: bool,
    /// The last that has come. It waits here for the next frame, as an input reads this row anyway.
    pub receipt: FrameReceipt,
}

impl Link {
    pub fn new(admitted: Admitted, SeatAttempt { outlet, seat, attempt, .. }: SeatAttempt) -> Link {
        Link {
            session: admitted.session,
            body: admitted.body,
            epoch: admitted.epoch,
            role: admitted.role,
            outlet,
            seat,
            attempt,
            shares: false,
            heard: LastHeard::default(),
            silent: 0,
            next_frame: Time::default(),
            owed_by: Time::NEVER,
            over_pace: false,
            is_jammed: false,
            is_hedged: false,
            receipt: FrameReceipt::default(),
        }
    }

    #[inline]
    pub fn is_spectator(&self) -> bool {
        self.role == PlayerRole::Spectator
    }
}

#[derive(Debug)]
#[repr(C, align(64))]
pub struct SessionRow {
    pub link: Link,
    pub duty: Duty,
}

/// With the session's row, this is all that a partner reads until it steps in.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct IngressRow {
    pub meter: PlayerMeter,
    pub answers: RecentAnswers,
}

#[derive(Debug)]
#[repr(C, align(64))]
pub struct EgressRow {
    pub viewer: Option<Box<Viewer>>,
    /// It came before they had a seat, and asks for the whole crowd. Their first frame takes it up.
    pub first_watch: Option<Box<Watch>>,
    pub friends: Friends,
    pub sight: ShownBodies,
    pub traffic: BandwidthBudget,
    pub cues: CueCursor,
    pub waiting: Option<Box<Waiting>>,
}

impl EgressRow {
    pub fn new(now: Time, since: Tick, share: Share) -> EgressRow {
        EgressRow {
            viewer: None,
            first_watch: None,
            friends: Friends::default(),
            sight: ShownBodies::default(),
            traffic: BandwidthBudget::new(now, share),
            cues: CueCursor::of_mover(since),
            waiting: None,
        }
    }
}

/// Replies to look-ups, which wait for room in the player's traffic.
#[derive(Debug)]
pub struct Waiting {
    pub since: Time,
    /// At most a packet's worth.
    pub messages: Vec<u8>,
}

/// What neither a usual input nor a usual frame needs.
#[derive(Debug, Default)]
pub struct ColdRow {
    pub reservation: Reservation,
    /// They have been asked to move, and until then the final ticks that they lack are left to their next gate.
    pub leaving_until: Time,
    /// The last tick that this partner has undertaken to send.
    pub cover_through: Tick,
    pub orphanhood: Orphanhood,
    pub input_count: InputCount,
    /// Until then this partner's frames carry all of their answers, as their own gate sends none.
    pub answers_alone_until: Time,
    /// This was their own gate, and only covers until they have a partner.
    pub has_moved_on: bool,
    pub warnings: TokenBucket<4, 1>,
    /// A far player's repeated hellos would draw so many welcomes that a partner, or a low budget, had no room for final ticks.
    pub welcomes: TokenBucket<2, 1>,
    /// While the thread has no time for packets without frames. A client pings with every input when its answers are slow.
    pub pongs: TokenBucket<1, 1>,
}
