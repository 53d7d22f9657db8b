//! The protocol between a player and a gate. docs/protocol.md gives it byte by byte.
//!
//! To send, [`Up::encode`] or [`Down::encode`] one or more messages into a packet. To receive, find its
//! [`envelopes`] and decode each.

mod answer;
mod board;
pub mod broadcast;
mod bytes;
mod crowd;
mod cue;
mod down;
mod frame;
mod login;
mod missed;
mod packet;
mod profile;
mod queue;
mod stream;
#[cfg(test)]
mod tests;
mod ticket;
mod time;
mod up;
mod venue;
mod view;
mod who;

pub use answer::{Answer, PlayerId, Refusal, SessionId, Turnaway};
pub use board::{BOARD_EVERY, Board, MAX_BOARD_BYTES};
pub use bytes::Malformed;
pub use crowd::{
    Bend, CROWD_OWED_AFTER, Code, CodedTick, CrowdEncoder, CrowdLimits, CrowdPacket, CrowdWriter, Disc,
    District, FarView, Fine, FineLayer, Fragment, Held, Holdings, Level, MOST_OWED, Member, Notes, Passage,
    Piece, PieceKind, Receipt, SAMPLE_EVERY, SLICES, SendTime, Slice, Undecodable, Watch,
};
pub use cue::{
    Cue, CueDown, CueDraft, CueNumber, CueRefusal, CueUp, CueVerdict, ListPlace, MAX_CUE_DATA_BYTES,
    MAX_TOPIC_BYTES,
};
pub use down::{
    Close, Down, Finding, MAX_ANSWERS, NO_BODY, Partner, Pong, Reason, Terms, TurnedAway, Welcome,
};
pub use frame::{
    Cell, FAR_EVERY, FARTHER, Frame, FrameReader, FrameReceipt, FrameWriter, Grid, GridShape, Heading,
    History, MOST_VIEWS, NEAREST, PackedFrame, Scene, Section, Tier,
};
pub use login::{BadId, LoginId, MAX_ID_BYTES, Numbering};
pub use missed::Missed;
pub use packet::{Envelope, HEADER_BYTES, MAX_BATCH, MAX_DATAGRAM, Seat, VERSION, envelopes};
pub use profile::{BadProfile, MAX_LOOK_BYTES, MAX_NAME_BYTES, Profile, can_rewrite_a_screen};
pub use queue::{HANG_UP_FROM, Standing, Stub};
pub use stream::{CannotStream, MAX_SAMPLE_BYTES, MAX_STREAMS, Sample};
pub use ticket::{
    Area, BadKey, BadTicket, MAX_TICKET_BYTES, MAX_TICKET_KEYS, MayFind, NOT_BEFORE_LEEWAY, Ticket,
    TicketChecker, TicketIssuer, TicketKey,
};
pub use time::{FINAL_WITHIN, IDLE_AFTER, INPUT_WINDOW, KEPT_TICKS, MAX_LEAD_TICKS, Schedule, TICK, Time};
pub use up::{MAX_INPUTS, PartnerState, Purpose, Roles, Stamped, Up};
pub use venue::{
    PartName, VENUE_PART_BYTES, VenuePart, VenueRoot, describe_venue, read_venue, read_venue_on, venue_tag,
};
pub use view::{RISES_PER_METRE, Record, STEPS_PER_METRE, Size, View};
pub use who::{FOLLOWED_EVERY, MAX_FRIENDS, MAX_LOOKUPS, MAX_PERFORMERS, Person, WhoDown, WhoUp};
