//! What some of a crowd start doing at some moment.

use std::time::Duration;

use quayside_world::{Bounds, Place, PlayerRole, Venue};
use serde::{Deserialize, Serialize};

use super::crowd::{MAX_INPUTS_PER_S, rate};
use super::reader::{Field, Result, Table};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cue {
    pub at: Duration,
    /// Without one, the cue holds to the end, or a movement until the next.
    pub lasts: Option<Duration>,
    /// Of the crowd, or of those `within`.
    pub share: f64,
    /// Only those who are standing here at the time.
    pub within: Option<Bounds>,
    pub deed: Deed,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    Move(Movement),
    Act(Action),
    Line(Line),
}

/// Lengths are in metres, and speeds in metres a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Movement {
    Idle,
    Wander { area: Bounds },
    Walk { to: Place, floor: Option<i32>, speed: f64 },
    Press { to: Place, effort: f64 },
    Mosh { area: Bounds },
    Circle { centre: Place, radius: f64 },
    Huddle { size: u32, period: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Jump { bpm: f64 },
    Shove { per_s: f64 },
    Surf { to: Place },
    Say { word: u16 },
    Stream(Stream),
}

/// A performer's poses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub hz: f64,
    pub bytes: usize,
    /// Of the dance that they show.
    pub bpm: f64,
}

impl Stream {
    /// A pose, and the time at which it was made.
    pub const LEAST_BYTES: usize = 10;
}

/// Something that happens to a player's connection.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Line {
    Rate { inputs_per_s: f64 },
    Lag { add: Duration, loss: Option<f64>, way: Way },
    Stall,
    Reconnect { after: Duration },
    Vanish,
    Leave { rejoin_after: Option<Duration> },
    Abuse(Abuse),
}

/// Up is from the player to the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    Both,
    Up,
    Down,
}

const WAYS: [(&str, Way); 3] = [("both", Way::Both), ("up", Way::Up), ("down", Way::Down)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Abuse {
    /// Sends 1,000 inputs a second.
    Flood,
    /// Sends random bytes.
    Garbage,
    /// Stamps ticks far ahead.
    Future,
    /// Stamps ticks long gone.
    Stale,
    /// Resends old input numbers with new contents.
    Replay,
    /// Claims another's body.
    Forge,
    /// Stops reading.
    Deaf,
    /// Says hello again after each burst of inputs, whose numbers are scattered.
    Rehello,
    /// Asks for exact states as fast as it can.
    Pry,
    /// Opens connections with no ticket, and asks on each for far more than it sends.
    Pester,
    /// Shows its one ticket on connection after connection, on hundreds of seats of each.
    Hoard,
    /// Shows forged and empty tickets without a pause.
    Knock,
    /// Opens connections, and says nothing.
    Idle,
}

const ABUSES: [(&str, Abuse); 13] = [
    ("flood", Abuse::Flood),
    ("garbage", Abuse::Garbage),
    ("future", Abuse::Future),
    ("stale", Abuse::Stale),
    ("replay", Abuse::Replay),
    ("forge", Abuse::Forge),
    ("deaf", Abuse::Deaf),
    ("rehello", Abuse::Rehello),
    ("pry", Abuse::Pry),
    ("pester", Abuse::Pester),
    ("hoard", Abuse::Hoard),
    ("knock", Abuse::Knock),
    ("idle", Abuse::Idle),
];

/// A cue's table, and what its keys are read against.
struct Keys<'a> {
    table: Table<'a>,
    venue: &'a Venue,
    spawn: Bounds,
    role: PlayerRole,
    lasts: Option<Duration>,
}

/// The keys that one `do` adds to those of every cue, and how to read them.
type Kind = (&'static [&'static str], fn(&Keys) -> Result<Deed>);

const KINDS: [(&str, Kind); 19] = [
    ("idle", (&[], |_| Ok(Deed::Move(Movement::Idle)))),
    ("wander", (&["area"], |keys| Ok(Deed::Move(Movement::Wander { area: keys.area()? })))),
    ("walk", (&["to", "floor", "speed"], walk)),
    ("press", (&["to", "effort"], press)),
    ("mosh", (&["area"], |keys| Ok(Deed::Move(Movement::Mosh { area: keys.area()? })))),
    ("circle", (&["centre", "radius"], circle)),
    ("huddle", (&["size", "period_s"], huddle)),
    ("jump", (&["bpm"], jump)),
    ("shove", (&["per_s"], shove)),
    ("surf", (&["to"], |keys| Ok(Deed::Act(Action::Surf { to: keys.table.need("to")?.point()? })))),
    (
        "say",
        (&["word"], |keys| {
            Ok(Deed::Act(Action::Say { word: keys.table.need("word")?.whole(1..=u16::MAX)? }))
        }),
    ),
    ("stream", (&["hz", "bytes", "bpm"], stream)),
    ("rate", (&["inputs_per_s"], new_rate)),
    ("lag", (&["add_ms", "loss", "way"], lag)),
    ("stall", (&[], |_| Ok(Deed::Line(Line::Stall)))),
    ("reconnect", (&["after_s"], reconnect)),
    ("vanish", (&[], |_| Ok(Deed::Line(Line::Vanish)))),
    ("leave", (&["rejoin_after_s"], leave)),
    ("abuse", (&["kind"], |keys| Ok(Deed::Line(Line::Abuse(keys.table.need("kind")?.one_of(&ABUSES)?))))),
];

impl Cue {
    pub(super) fn read(field: Field, venue: &Venue, spawn: Bounds, role: PlayerRole) -> Result<Cue> {
        let table = field.table()?;
        let (own_keys, deed) = table.need("do")?.one_of(&KINDS)?;
        table.allow(&[&["at_s", "do", "share", "within", "for_s"], own_keys].concat())?;
        let lasts = table.read("for_s", Field::seconds)?;
        Ok(Cue {
            at: table.need("at_s")?.seconds()?,
            lasts,
            share: table.read("share", Field::share)?.unwrap_or(1.0),
            within: table.read("within", |within| within.area(venue))?,
            deed: deed(&Keys { table, venue, spawn, role, lasts })?,
        })
    }
}

impl Keys<'_> {
    fn area(&self) -> Result<Bounds> {
        Ok(self.table.read("area", |area| area.area_inside(self.venue))?.unwrap_or(self.spawn))
    }
}

fn walk(keys: &Keys) -> Result<Deed> {
    let speed = keys.table.read("speed", |speed| speed.number(0.0..=12.0))?.unwrap_or(1.3);
    let floor = keys.table.read("floor", |floor| floor.number(0.0..=1000.0))?.map(quayside_world::units);
    Ok(Deed::Move(Movement::Walk { to: keys.table.need("to")?.point_inside(keys.venue)?, floor, speed }))
}

/// The point may be beyond a wall: it only says which way to push.
fn press(keys: &Keys) -> Result<Deed> {
    let effort = keys.table.read("effort", Field::share)?.unwrap_or(1.0);
    Ok(Deed::Move(Movement::Press { to: keys.table.need("to")?.point()?, effort }))
}

fn circle(keys: &Keys) -> Result<Deed> {
    let centre = keys.table.need("centre")?.point_inside(keys.venue)?;
    Ok(Deed::Move(Movement::Circle { centre, radius: keys.table.need("radius")?.number(0.1..=30_000.0)? }))
}

fn huddle(keys: &Keys) -> Result<Deed> {
    let size = keys.table.need("size")?.whole(1..=1_000_000)?;
    Ok(Deed::Move(Movement::Huddle { size, period: keys.table.need("period_s")?.some_seconds()? }))
}

fn jump(keys: &Keys) -> Result<Deed> {
    Ok(Deed::Act(Action::Jump { bpm: keys.table.need("bpm")?.number(0.001..=60.0 * MAX_INPUTS_PER_S)? }))
}

fn shove(keys: &Keys) -> Result<Deed> {
    Ok(Deed::Act(Action::Shove { per_s: rate(keys.table.need("per_s")?)? }))
}

fn stream(keys: &Keys) -> Result<Deed> {
    if keys.role != PlayerRole::Performer {
        return Err(keys.table.need("do")?.error("only a crowd whose `role` is \"performer\" can stream"));
    }
    let hz = keys.table.need("hz")?.number(0.001..=quayside_world::TICKS_PER_SECOND as f64)?;
    let bytes = keys
        .table
        .need("bytes")?
        .whole(Stream::LEAST_BYTES as u32..=quayside_wire::MAX_SAMPLE_BYTES as u32)?;
    let bpm = keys.table.read("bpm", |bpm| bpm.number(0.0..=1000.0))?.unwrap_or(120.0);
    Ok(Deed::Act(Action::Stream(Stream { hz, bytes: bytes as usize, bpm })))
}

fn new_rate(keys: &Keys) -> Result<Deed> {
    Ok(Deed::Line(Line::Rate { inputs_per_s: rate(keys.table.need("inputs_per_s")?)? }))
}

fn lag(keys: &Keys) -> Result<Deed> {
    let add = keys.table.read("add_ms", Field::millis)?.unwrap_or_default();
    let way = keys.table.read("way", |way| way.one_of(&WAYS))?.unwrap_or(Way::Both);
    Ok(Deed::Line(Line::Lag { add, loss: keys.table.read("loss", Field::share)?, way }))
}

fn reconnect(keys: &Keys) -> Result<Deed> {
    let after = keys.table.read("after_s", Field::seconds)?.or(keys.lasts).unwrap_or_default();
    Ok(Deed::Line(Line::Reconnect { after }))
}

fn leave(keys: &Keys) -> Result<Deed> {
    let rejoin_after = keys.table.read("rejoin_after_s", Field::seconds)?.or(keys.lasts);
    Ok(Deed::Line(Line::Leave { rejoin_after }))
}
