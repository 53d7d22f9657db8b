//! The client as a C library, for game engines. `include/quayside.h` is generated from this crate, and
//! README.md says how to use it.
//!
//! This file is the boundary: it checks pointers and catches panics, and is the only one with unsafe code.
//! Every pointer that a caller passes must be null or valid for its type, and no two threads may use one client at once.

#![allow(unsafe_code, clippy::missing_safety_doc)]

#[deny(unsafe_code)]
mod handle;
#[deny(unsafe_code)]
mod samples;
#[cfg(test)]
mod tests;
#[deny(unsafe_code)]
mod types;
#[deny(unsafe_code)]
mod worker;

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind};

use quayside_client::Cloakroom;
use quayside_client::transport::Trust;
use quayside_wire::{CueDraft, MAX_FRIENDS, MAX_SAMPLE_BYTES, PlayerId, Watch};
use quayside_world::{BodyId, Tick};

pub use crate::handle::Handle;
pub use crate::types::*;
use crate::worker::Command;

// `renews` gains a way back in after the first ticket has expired. Leave it off if the game never answers, as
// the client would wait for it. Turn it on if the game can ask its login service again. No gain was measured,
// and the journal has no page on this alone.
/// Starts to join, and returns at once. The first event says how it went. Returns null only for a bad argument.
/// With `renews`, the caller promises to answer `QUAYSIDE_EVENT_KIND_RENEW`, so that the ticket may expire.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_connect(
    admission: Option<&Admission>,
    renews: bool,
) -> Option<Box<Handle>> {
    let connect = || Some(Box::new(Handle::connect(unsafe { admission?.read() }?, renews, false)));
    catch_unwind(AssertUnwindSafe(connect)).ok().flatten()
}

/// As `quayside_connect`, but where there is no room the player waits their turn. `QUAYSIDE_EVENT_KIND_QUEUED` tells
/// their place. To stop waiting, leave or free the client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_queue(admission: Option<&Admission>, renews: bool) -> Option<Box<Handle>> {
    let connect = || Some(Box::new(Handle::connect(unsafe { admission?.read() }?, renews, true)));
    catch_unwind(AssertUnwindSafe(connect)).ok().flatten()
}

/// Hangs up. The body stays for 90 s, and the same ticket finds it again. The client's threads end by themselves
/// a moment later, so never unload the library.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_free(client: Option<Box<Handle>>) {
    let _ = catch_unwind(AssertUnwindSafe(|| drop(client)));
}

/// Takes the oldest event. Call it in each frame for as long as it returns `QUAYSIDE_STATUS_OK`.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_poll(
    client: Option<&mut Handle>,
    event: Option<&mut MaybeUninit<Event>>,
) -> Status {
    guard(client, |client| {
        let event = event?;
        Some(client.poll().map(|next| event.write(next)).err().unwrap_or(Status::Ok))
    })
}

/// Gives all that there is to draw, without copying it. Another thread has drawn it since the last call, for about this moment.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_frame(
    client: Option<&mut Handle>,
    frame: Option<&mut MaybeUninit<Frame>>,
) -> Status {
    guard(client, |client| {
        frame?.write(client.frame());
        Some(Status::Ok)
    })
}

/// Gives the height of the floor of someone whose feet are at about this place, as of the last `quayside_frame`. With an infinite
/// `z` it is the highest. It is not a number in a wall or outside. Gives `QUAYSIDE_STATUS_NOT_YET` until the venue has come.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_floor_under(
    client: Option<&mut Handle>,
    x: f32,
    y: f32,
    z: f32,
    height: Option<&mut MaybeUninit<f32>>,
) -> Status {
    guard(client, |client| {
        let height = height.filter(|_| (x + y).is_finite() && !z.is_nan())?;
        let floor = client.floors().map(|it| it.floor_under([x, y, z]).unwrap_or(f32::NAN));
        Some(floor.map(|it| height.write(it)).map_or(Status::NotYet, |_| Status::Ok))
    })
}

/// Copies the `nth` zone, from 0, that holds someone whose feet are at this place, as of the last `quayside_frame`. Gives
/// `QUAYSIDE_STATUS_NOT_YET` if there are no more.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_zone_at(
    client: Option<&mut Handle>,
    x: f32,
    y: f32,
    z: f32,
    nth: u32,
    zone: Option<&mut MaybeUninit<Zone>>,
) -> Status {
    guard(client, |client| {
        let zone = zone.filter(|_| (x + y + z).is_finite())?;
        let found = client.floors().and_then(|it| it.zones_at([x, y, z]).nth(nth as usize));
        Some(found.map(|(name, it)| zone.write(Zone::new(name, it))).map_or(Status::NotYet, |_| Status::Ok))
    })
}

/// Sends an input. Call it when the intent changes, and at most 30 times a second. If it returns `QUAYSIDE_STATUS_OK`,
/// one event answers it, with `request`, which is any number. A field out of its range gives `QUAYSIDE_STATUS_BAD_ARGUMENT`.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_act(client: Option<&mut Handle>, intent: Option<&Intent>, request: u64) -> Status {
    guard(client, |client| Some(client.request(Command::Act(request, intent?.packed()?))))
}

/// Says a word from 1 to 65,535 to the show's own rules, such as a vote. It is answered as `quayside_act` is. The rules
/// hear it once if it is accepted, and otherwise never.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_say(client: Option<&mut Handle>, word: u16, request: u64) -> Status {
    guard(client, |client| (word != 0).then(|| client.request(Command::Say(request, word))))
}

/// Copies the board of the show's own rules, as of the last `quayside_frame`. Gives `QUAYSIDE_STATUS_NOT_YET` if the show
/// has none. If it has, a body whose `emote` is above 8 wears the badge `emote - 8`.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_board(
    client: Option<&mut Handle>,
    board: Option<&mut MaybeUninit<Board>>,
) -> Status {
    guard(client, |client| {
        let board = board?;
        Some(client.board().map(|it| board.write(it)).map_or(Status::NotYet, |_| Status::Ok))
    })
}

/// Says what the player wants to be sent. It may be called in every frame, and before the player has joined.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_view(client: Option<&mut Handle>, viewing: Option<&Viewing>) -> Status {
    let is_sound = |it: &&Viewing| {
        ([0, BUDGET_HIDDEN].contains(&it.budget_kbit) || Watch::BUDGETS_KBIT.contains(&it.budget_kbit))
            && (it.camera_x + it.camera_y).is_finite()
    };
    guard(client, |client| Some(client.command(Command::View(*viewing.filter(is_sound)?))))
}

/// Asks whose a body is. That never changes, so keep the answer. About 40 are answered in a second.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_who(client: Option<&mut Handle>, body: u32, request: u64) -> Status {
    guard(client, |client| Some(client.request(Command::Who(request, BodyId(body)))))
}

/// Asks which number the player with this id has, whether or not they have ever come. It comes as the `number` of a
/// `QUAYSIDE_EVENT_KIND_ACCEPTED`, and never changes. Five are answered in a second.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_number_of(
    client: Option<&mut Handle>,
    id: *const c_char,
    request: u64,
) -> Status {
    guard(client, |client| {
        Some(client.request(Command::NumberOf(request, unsafe { text(id) }?.parse().ok()?)))
    })
}

/// Has up to eight players shown wherever they are, in place of any before.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_follow(
    client: Option<&mut Handle>,
    players: *const u64,
    count: u32,
) -> Status {
    guard(client, |client| {
        let is_sound = count as usize <= MAX_FRIENDS && (count == 0 || !players.is_null());
        let player = |index| PlayerId(unsafe { *players.add(index) });
        is_sound.then(|| client.command(Command::Follow((0..count as usize).map(player).collect())))
    })
}

/// Gives a cue, as a performer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_cue(
    client: Option<&mut Handle>,
    cue: Option<&Cue>,
    request: u64,
) -> Status {
    guard(client, |client| {
        let &Cue { tick, topic, data, lasts, elapsed } = cue?;
        let (topic, data) = unsafe { (text(topic)?.into(), text(data)?.into()) };
        Some(
            client.request(Command::Cue(request, CueDraft { tick: Tick(tick), lasts, elapsed, topic, data })),
        )
    })
}

/// Sends everyone else 1 to 256 bytes, as a performer: a pose, say. They are copied. One sample goes in each tick at most, and any
/// may be lost. No event answers it. Any other length, or a ticket that is not a performer's, gives `QUAYSIDE_STATUS_BAD_ARGUMENT`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_stream(
    client: Option<&mut Handle>,
    bytes: *const u8,
    length: u32,
) -> Status {
    guard(client, |client| {
        let is_sound =
            client.is_performer() && !bytes.is_null() && (1..=MAX_SAMPLE_BYTES).contains(&(length as usize));
        let copy = || unsafe { std::slice::from_raw_parts(bytes, length as usize) }.to_vec();
        is_sound.then(|| client.request(Command::Stream(copy())))
    })
}

/// Copies the newest sample of a performer's stream, as of the last `quayside_frame`. Gives `QUAYSIDE_STATUS_NOT_YET` if none has
/// come from that body for a second. After that, the next may be of any tick.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_sample(
    client: Option<&mut Handle>,
    body: u32,
    sample: Option<&mut MaybeUninit<Sample>>,
) -> Status {
    guard(client, |client| {
        let sample = sample?;
        Some(client.sample(body).map(|it| sample.write(it)).map_or(Status::NotYet, |_| Status::Ok))
    })
}

/// Answers `QUAYSIDE_EVENT_KIND_RENEW`. It may also be called unasked, with or without `renews`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_renew(
    client: Option<&mut Handle>,
    admission: Option<&Admission>,
) -> Status {
    guard(client, |client| Some(client.renew(unsafe { admission?.read() }?)))
}

/// Takes the body out of the venue, once every input has its answer. It ends in `QUAYSIDE_EVENT_KIND_LEFT`.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_leave(client: Option<&mut Handle>) -> Status {
    guard(client, |client| Some(client.command(Command::Leave)))
}

/// Copies the record of the cues that this program's players have had, for `quayside_recall_cues` in its next run. It sets
/// `length` to the record's. If that is over `capacity`, it copies nothing and gives `QUAYSIDE_STATUS_NOT_YET`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_save_cues(
    bytes: *mut u8,
    capacity: u32,
    length: Option<&mut MaybeUninit<u32>>,
) -> Status {
    catch(|| {
        let (length, saved) =
            (length.filter(|_| capacity == 0 || !bytes.is_null())?, Cloakroom::of_the_program().save());
        if *length.write(saved.len().try_into().ok()?) > capacity {
            return Some(Status::NotYet);
        }
        unsafe { bytes.copy_from_nonoverlapping(saved.as_ptr(), saved.len()) };
        Some(Status::Ok)
    })
}

/// Takes what `quayside_save_cues` gave an earlier run. Call it before joining. If the world has been restored since, no
/// player is told a moment twice. Any other bytes give `QUAYSIDE_STATUS_BAD_ARGUMENT`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayside_recall_cues(bytes: *const u8, length: u32) -> Status {
    catch(|| {
        let saved =
            (!bytes.is_null()).then(|| unsafe { std::slice::from_raw_parts(bytes, length as usize) })?;
        Cloakroom::of_the_program().recall(saved).ok().map(|()| Status::Ok)
    })
}

/// For testing how a game takes a bug in this library. It panics in this call, and on the client's thread once that has joined.
#[unsafe(no_mangle)]
pub extern "C" fn quayside_inject_panic(client: Option<&mut Handle>) -> Status {
    guard(client, |client| {
        client.command(Command::Panic);
        panic!("quayside_inject_panic was called")
    })
}

fn guard(client: Option<&mut Handle>, call: impl FnOnce(&mut Handle) -> Option<Status>) -> Status {
    catch(|| client.and_then(call))
}

/// `call` gives none for a bad argument.
fn catch(call: impl FnOnce() -> Option<Status>) -> Status {
    let outcome = catch_unwind(AssertUnwindSafe(call));
    outcome.map_or(Status::Panicked, |status| status.unwrap_or(Status::BadArgument))
}

/// Null is empty.
unsafe fn text<'a>(pointer: *const c_char) -> Option<&'a str> {
    if pointer.is_null() { Some("") } else { unsafe { CStr::from_ptr(pointer) }.to_str().ok() }
}

impl Admission {
    unsafe fn read(&self) -> Option<quayside_client::Admission> {
        let [gates, certificates, ticket] =
            unsafe { [text(self.gates)?, text(self.certificates)?, text(self.ticket)?] };
        let list =
            |text: &str| Vec::from_iter(text.split([',', ' ']).filter(|it| !it.is_empty()).map(String::from));
        let hashes: Vec<_> = list(certificates).iter().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let trust = if hashes.is_empty() { Trust::Authorities } else { Trust::Pinned(hashes) };
        let admission = quayside_client::Admission { gates: list(gates), trust, ticket: ticket.into() };
        (!admission.gates.is_empty() && !ticket.is_empty()).then_some(admission)
    }
}
