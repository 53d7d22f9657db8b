//! What crosses the boundary. All of it is plain data, which C# can use with no marshalling.
//! Lengths are in metres: x east, y north, z up. Angles are in radians, anticlockwise from east.

use std::f32::consts::TAU;
use std::ffi::c_char;

use quayside_client::{self as client, DrawnBody};
use quayside_wire::Watch;
use quayside_world as world;

const STEPS_PER_RADIAN: f32 = 256.0 / TAU;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Status {
    Ok,
    /// There is no event, or the player has not joined yet.
    NotYet,
    /// Too much is waiting. Take the events, and try again in a later frame.
    Busy,
    /// A null pointer, text that is not UTF-8, or a number out of range.
    BadArgument,
    /// The session is over, or the player is leaving. Its last event says why.
    Ended,
    /// The library met a bug of its own. Free the client; a new one can be made.
    Panicked,
}

/// What a login service gives a player. Each is UTF-8 that ends in a zero, and is copied.
#[repr(C)]
pub struct Admission {
    /// Each is `host:port`, with commas between them.
    pub gates: *const c_char,
    /// The SHA-256 hashes of self-signed certificates, in hex, with commas between them. If it is null or
    /// empty, this computer's authorities are trusted.
    pub certificates: *const c_char,
    pub ticket: *const c_char,
}

/// What a player wants. It holds until the next, but a jump, shove or emote happens once. All zeros stands still.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Intent {
    /// Which way to go.
    pub heading: f32,
    /// Which way to look, and so to shove.
    pub facing: f32,
    /// Metres a second, up to a sprint of 4. When pressing, the effort from 0 to 1.
    pub pace: f32,
    /// As the protocol numbers them: 0 walks, 1 presses into whatever is ahead, 2 surfs.
    pub stance: u8,
    /// Not 0 to jump.
    pub jump: u8,
    /// Not 0 to shove.
    pub shove: u8,
    /// From 1 to 15, or 0 for none.
    pub emote: u8,
}

impl Intent {
    pub(crate) fn packed(self) -> Option<world::Intent> {
        let stance = world::Stance::numbered(self.stance)?;
        let (scale, most) = match stance {
            world::Stance::Press => (255.0, 1.0),
            _ => (world::Intent::PACE_PER_METRE_A_SECOND, 4.0),
        };
        // It is judged once it is rounded, so that a stick's 4.0000001 is still a sprint.
        let pace = (self.pace * scale).round();
        let is_sound =
            self.heading.is_finite() && self.facing.is_finite() && (0.0..=most * scale).contains(&pace);
        let steps = |radians: f32| (radians * STEPS_PER_RADIAN).round() as i64 as u8;
        let intent = world::Intent::new(stance, steps(self.heading), pace as u8);
        let intent = if self.jump != 0 { intent.and_jump() } else { intent };
        let intent = if self.shove != 0 { intent.and_shove() } else { intent };
        is_sound.then_some(world::Intent { facing: steps(self.facing), ..intent.try_emote(self.emote)? })
    }
}

pub(crate) fn metres(units: i32) -> f32 {
    world::metres(units) as f32
}

/// What the player wants to be sent. All zeros is what a new client has.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Viewing {
    pub camera_x: f32,
    pub camera_y: f32,
    /// The most to be sent in any second, from 100 to 300. 0 is 300. While nothing is drawn, ask for `QuaysideBUDGET_HIDDEN`.
    pub budget_kbit: u16,
    // The whole crowd gains every body of 40,000, within about 40 cm at p99, for about 120 kbit/s. It is off
    // because it takes all of the budget that is left, and a client that draws nothing has no use for it.
    // Turn it on to draw the far crowd. See journal/the-whole-crowd.md.
    /// Not 0 for every body in the venue, and not only the nearest few hundred.
    pub whole_crowd: u8,
    /// Not 0 to have the crowd finest around the camera, and not around the player's body.
    pub has_camera: u8,
}

/// As a `budget_kbit`, what other libraries call a budget of 0: only the player's own body is sent, in about 30 kbit/s.
pub const BUDGET_HIDDEN: u16 = 65535;

impl Viewing {
    pub(crate) fn budget(&self) -> u16 {
        match self.budget_kbit {
            0 => *Watch::BUDGETS_KBIT.end(),
            BUDGET_HIDDEN => Watch::HIDDEN,
            kbit => kbit,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Layer {
    /// The player's own body, predicted up to the present.
    Own,
    /// One of the nearest, a performer or a friend, as of a moment ago.
    Near,
    /// One of the whole crowd, as of about two seconds ago.
    Far,
}

/// A body, ready to be drawn. It is 24 bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct Body {
    /// The same for as long as it is in the venue. Its place in the array is not.
    pub id: u32,
    pub x: f32,
    pub y: f32,
    /// Of its lowest point.
    pub z: f32,
    /// Not a number for a far body that has not been seen to walk: turn it to the stage.
    pub facing: f32,
    /// 1 is surfing, 2 airborne, 4 shoving, 8 a performer.
    pub flags: u8,
    /// From 1 to 15, or 0 for none.
    pub emote: u8,
    pub layer: Layer,
    /// How much of its full radius it has, in eighths. Under 8 it is a newcomer, or was built on or crushed: draw it no larger.
    pub size: u8,
}

impl From<DrawnBody> for Body {
    #[inline]
    fn from(DrawnBody { id, metres: [x, y, z], facing, pose, size, layer }: DrawnBody) -> Body {
        let (flags, emote) = (pose & 0xf, pose >> world::Body::EMOTE_SHIFT);
        let layer = match layer {
            client::Layer::Own => Layer::Own,
            client::Layer::Near => Layer::Near,
            client::Layer::Far => Layer::Far,
        };
        Body { id: id.0, x, y, z, facing, flags, emote, layer, size: size.eighths() }
    }
}

/// Something solid with a level top, such as the stage, a barrier or a bridge. An operator may move it.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct Block {
    pub west: f32,
    pub south: f32,
    pub east: f32,
    pub north: f32,
    pub height: f32,
    /// 0 if it stands on the ground.
    pub underside: f32,
}

impl From<&world::Block> for Block {
    fn from(&world::Block { rect, height, underside }: &world::Block) -> Block {
        let [west, south, east, north, height, underside] =
            [rect.min.x, rect.min.y, rect.max.x, rect.max.y, height, underside].map(metres);
        Block { west, south, east, north, height, underside }
    }
}

/// A named part of the venue. It lies within this rectangle.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Zone {
    pub west: f32,
    pub south: f32,
    pub east: f32,
    pub north: f32,
    /// 1 is fans, 2 performers and 4 spectators. The four high bits are the passes of a show's rules.
    pub admits: u8,
    /// Not 0 if nobody in it shoves, is shoved or surfs.
    pub calm: u8,
    pub name_length: u32,
    /// UTF-8, with a zero after it. A longer one is cut.
    pub name: [c_char; 256],
}

impl Zone {
    pub(crate) fn new(text: &str, zone: &world::Zone) -> Zone {
        let (rect, mut name) = (zone.rect, [0; 256]);
        let [west, south, east, north] = [rect.min.x, rect.min.y, rect.max.x, rect.max.y].map(metres);
        let name_length = copy(text, &mut name);
        Zone { west, south, east, north, admits: zone.access().0, calm: zone.calm.into(), name_length, name }
    }
}

/// The public part of the board of a show's own rules.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Board {
    /// The final tick at whose end it was so.
    pub tick: u64,
    /// The id of the module, whose author says what the bytes mean.
    pub module: u64,
    pub bytes: [u8; 256],
}

/// One moment of a performer's stream, such as a pose.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Sample {
    /// When it was made.
    pub tick: u64,
    pub body: u32,
    /// So many of the bytes were sent. The rest are zeros.
    pub length: u32,
    pub bytes: [u8; 256],
}

/// All that there is to draw. Its arrays are the library's, and last until the next `quayside_frame` or `quayside_free`.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Frame {
    /// The clock that all players share, at this moment: ticks, 30 to the second, with their fraction. 0 until it is known.
    pub tick: f64,
    /// Each body once. The player's own is first.
    pub bodies: *const Body,
    pub blocks: *const Block,
    pub body_count: u32,
    pub block_count: u32,
    /// The venue's north-east corner. Its south-west one is the origin.
    pub size_x: f32,
    pub size_y: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum EventKind {
    /// The player is in, or back, with `body`. A spectator's is 0.
    /// `number` names the cluster. Keep it with any body id that is to outlast this client.
    Connected,
    /// A gate has failed. Inputs can still be made.
    Reconnecting,
    /// The input `request` is applied at `tick`, or the cue `request` is logged as `number`.
    Accepted,
    /// `request` was refused, and `text` says why. If it was the latest input, the library makes its intent again,
    /// without its jump, shove or emote. Otherwise it has no effect.
    Refused,
    /// Whether `request` had any effect can no longer be told.
    Unknown,
    /// The cue `number` on the topic `name` says `text`. It starts at `tick`, `elapsed` ticks into it, and holds
    /// for `lasts`. `body` is the performer who gave it, or 0.
    Cue,
    /// Answers `request`: `body` is that of the player `number`, called `name`, whose look is `text`.
    Person,
    /// The followed player `number` has `body`, or 0 if they are not in the venue.
    Friend,
    /// Ask the login service again, and give its answer to `quayside_renew`.
    Renew,
    /// The last event: the player has left.
    Left,
    /// The last event: the venue is full or closed, as `text` says. Try again in `number` seconds.
    TurnedAway,
    /// The last event: no gate could be reached, or the venue ended the session. Show `text`, and do not rejoin unasked.
    Ended,
    /// The last event: the library met a bug of its own, which `text` describes.
    Panicked,
    /// The world has been restored or upgraded, and the cue `number` starts at a later `tick` than it did. Its fields are a cue's.
    CueMoved,
    /// The player has place `number` in the queue. `lasts` is a guess of the wait in seconds, or 0 if there is none.
    Queued,
    /// The game has left thousands of cues unread, and `number` of the oldest that are over have been dropped.
    CuesMissed,
}

/// Its kind says which fields it uses. The rest are zero. It holds no pointer, so it can be kept.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    pub body: u32,
    /// What the caller named the call that this answers.
    pub request: u64,
    pub tick: u64,
    pub number: u64,
    pub lasts: u32,
    pub elapsed: u32,
    pub name_length: u32,
    pub text_length: u32,
    /// UTF-8, with a zero after it.
    pub name: [c_char; 56],
    /// UTF-8, with a zero after it.
    pub text: [c_char; 408],
}

const _: () = {
    use quayside_wire::{MAX_CUE_DATA_BYTES, MAX_NAME_BYTES, MAX_TOPIC_BYTES};
    let event = Event::new(EventKind::Left);
    assert!(MAX_NAME_BYTES < event.name.len() && MAX_TOPIC_BYTES < event.name.len());
    assert!(MAX_CUE_DATA_BYTES < event.text.len() && size_of::<Body>() == 24);
};

impl Event {
    pub(crate) const fn new(kind: EventKind) -> Event {
        let (name, text) = ([0; 56], [0; 408]);
        let (body, request, tick, number, lasts, elapsed) = (0, 0, 0, 0, 0, 0);
        Event {
            kind,
            body,
            request,
            tick,
            number,
            lasts,
            elapsed,
            name_length: 0,
            text_length: 0,
            name,
            text,
        }
    }

    pub(crate) fn named(mut self, name: &str) -> Event {
        self.name_length = copy(name, &mut self.name);
        self
    }

    pub(crate) fn saying(mut self, text: impl ToString) -> Event {
        self.text_length = copy(&text.to_string(), &mut self.text);
        self
    }

    /// Each request gets one of these.
    pub(crate) fn is_reply(&self) -> bool {
        matches!(self.kind, EventKind::Accepted | EventKind::Refused | EventKind::Unknown | EventKind::Person)
    }
}

/// Copies as many whole characters as leave room for a zero.
fn copy(text: &str, field: &mut [c_char]) -> u32 {
    let length = text.floor_char_boundary(field.len() - 1);
    field.iter_mut().zip(&text.as_bytes()[..length]).for_each(|(to, &from)| *to = from as c_char);
    length as u32
}

/// A cue for a performer to give.
#[repr(C)]
pub struct Cue {
    /// When it starts. 0 is two seconds after the venue takes it.
    pub tick: u64,
    pub topic: *const c_char,
    pub data: *const c_char,
    /// For how many ticks it holds. With 0 it is a mere moment.
    pub lasts: u32,
    /// How many ticks of it have gone by when it starts.
    pub elapsed: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Also one that has room in an intent's bits, and no meaning yet.
    #[test]
    fn a_pace_or_an_emote_out_of_range_is_refused_and_not_sent_as_another() {
        let sent = |stance, pace, emote| Intent { stance, pace, emote, ..Intent::default() }.packed();
        for (stance, pace, emote) in [(0, -1.0, 0), (0, 4.1, 0), (0, f32::NAN, 0), (1, 1.3, 0), (0, 1.0, 16)]
        {
            assert_eq!(sent(stance, pace, emote), None, "{stance}, {pace}, {emote}");
        }
        assert_eq!(sent(0, 4.000_001, 15).map(|it| (it.pace, it.emote())), Some((200, 15)));
        assert_eq!(sent(1, 1.0, 0).map(|it| it.pace), Some(255));
    }

    #[test]
    fn a_stance_is_sent_as_it_was_given_or_refused() {
        for stance in 0..=u8::MAX {
            let intent = Intent { heading: 0.0, facing: 0.0, pace: 0.0, stance, jump: 0, shove: 0, emote: 0 };
            let sent = intent.packed().map(|intent| intent.stance() as u8);
            assert!(sent.map_or(stance > 2, |sent| sent == stance), "{stance}");
        }
    }
}
