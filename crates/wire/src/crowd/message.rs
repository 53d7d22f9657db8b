//! The two messages of the whole crowd: pieces down, cut wherever a packet ends, and what the player wants and has.

use quayside_world::Tick;

use super::fine::{Disc, FineLayer};
use super::slice::Slice;
use super::view::{Level, SLICES};
use crate::bytes::{Field, Reader, Step, fields};
use crate::down::CROWD;
use crate::{HEADER_BYTES, Malformed, Seat, packet};

const LENGTH_BITS: u32 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PieceKind {
    Key,
    Delta,
    /// Never cut, and never sent again.
    Fine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    pub tick: Tick,
    pub kind: PieceKind,
    /// Where its bytes are in its piece, and whether they end it.
    pub offset: u16,
    pub is_last: bool,
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub const HEADER_BYTES: usize = 5;
    const FINE_HEADER_BYTES: usize = 7;

    /// What a piece of the fine layer holds, unless it is damaged or was made for another showing.
    pub fn read_fine<'piece>(piece: &'piece [u8], slice: &Slice) -> Option<(Disc, &'piece [u8])> {
        let (checked, &checksum) = piece.split_last_chunk()?;
        let (&[side, shift, a, b, c, d, radius], bytes) = checked.split_first_chunk()?;
        let is_sound = Level(side) == slice.level && checksum == fine_checksum(slice.checksum(), checked);
        is_sound.then_some((Disc { shift, centre: [[a, b], [c, d]].map(u16::from_le_bytes), radius }, bytes))
    }

    fn read(from: &mut Reader<'a>, newest: Tick) -> Result<Fragment<'a>, Malformed> {
        let (age, offset, rest): (u8, u16, u16) = (from.get()?, from.get()?, from.get()?);
        let kinds = [PieceKind::Key, PieceKind::Delta, PieceKind::Fine];
        Ok(Fragment {
            tick: Tick(
                newest
                    .0
                    .checked_sub(age.into())
                    .ok_or(Malformed("a fragment is from before the first tick"))?,
            ),
            kind: *kinds
                .get(usize::from(rest >> LENGTH_BITS & 3))
                .ok_or(Malformed("a fragment has an unknown kind"))?,
            offset,
            is_last: rest >> 15 == 1,
            bytes: from.bytes(usize::from(rest) % (1 << LENGTH_BITS))?,
        })
    }
}

/// It goes on from the showing's own, so it also tells a piece that belongs to another.
fn fine_checksum(of_showing: u32, piece: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(of_showing);
    hasher.update(piece);
    hasher.finalize().to_le_bytes()
}

/// A `Crowd` message whose fragments have been checked to fit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CrowdPacket<'a> {
    /// The low bits of the seat's attempt, which tell this gate's serials from those of the gate before.
    pub attempt: u8,
    pub serial: u16,
    /// No fragment is of a later tick.
    pub newest: Tick,
    fragments: &'a [u8],
}

impl<'a> CrowdPacket<'a> {
    /// Ticks are far below this, so sums of them cannot overflow.
    const LAST_TICK: i64 = 1 << 52;

    pub(crate) fn read(from: &mut Reader<'a>) -> Result<CrowdPacket<'a>, Malformed> {
        let (attempt, serial, Step(newest)) = (from.get()?, from.get()?, from.get()?);
        if !(0..CrowdPacket::LAST_TICK).contains(&newest) {
            return Err(Malformed("its tick is out of range"));
        }
        let packet = CrowdPacket { attempt, serial, newest: Tick(newest as u64), fragments: from.0 };
        while !from.0.is_empty() {
            Fragment::read(from, packet.newest)?;
        }
        Ok(packet)
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        self.attempt.put(out);
        self.serial.put(out);
        Step(self.newest.0 as i64).put(out);
        out.extend_from_slice(self.fragments);
    }

    pub fn fragments(&self) -> impl Iterator<Item = Fragment<'a>> + use<'a> {
        let (mut from, newest) = (Reader(self.fragments), self.newest);
        std::iter::from_fn(move || Fragment::read(&mut from, newest).ok())
    }

    /// The same message with no fragments, for those who need only to know that it has come.
    pub fn emptied(self) -> CrowdPacket<'static> {
        CrowdPacket { fragments: &[], ..self }
    }
}

/// Appends one `Crowd` message to a packet. It is complete when this is dropped.
#[derive(Debug)]
pub struct CrowdWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    end: usize,
    newest: Tick,
}

impl<'a> CrowdWriter<'a> {
    /// The most that a message with no fragments takes, in a venue's first thirty years.
    pub const EMPTY_BYTES: usize = HEADER_BYTES + 8;

    /// It will take at most `room` bytes, or [`CrowdWriter::EMPTY_BYTES`] if that is more.
    pub fn new(
        seat: Seat,
        attempt: u8,
        serial: u16,
        newest: Tick,
        room: usize,
        out: &'a mut Vec<u8>,
    ) -> CrowdWriter<'a> {
        let start = packet::begin(CROWD, seat, out);
        CrowdPacket { attempt, serial, newest, fragments: &[] }.put(out);
        CrowdWriter { out, start, end: start + room, newest }
    }

    pub fn bytes(&self) -> usize {
        self.out.len() - self.start
    }

    /// Adds no more that would make the message longer than this.
    pub fn end_within(&mut self, bytes: usize) {
        self.end = self.end.min(self.start + bytes);
    }

    /// How many bytes one more fragment can hold.
    pub fn room(&self) -> usize {
        self.end.saturating_sub(self.out.len() + Fragment::HEADER_BYTES)
    }

    /// It must fit, and be at most 255 ticks older than the newest.
    pub fn fragment(&mut self, Fragment { tick, kind, offset, is_last, bytes }: Fragment) {
        self.head(tick, kind, offset, is_last, bytes.len());
        self.out.extend_from_slice(bytes);
    }

    /// Writes a disc of the fine layer in the form that the player `knows`, unless it does not fit. Returns whether it did.
    pub fn fine(&mut self, tick: Tick, layer: &FineLayer, disc: Disc, knows: Knows) -> bool {
        let is_checked = knows.has(Knows::FINE_CHECKSUM);
        let extra = Fragment::FINE_HEADER_BYTES + if is_checked { size_of::<u32>() } else { 0 };
        let length = extra + layer.runs(disc).map(<[u8]>::len).sum::<usize>();
        if length > self.room() {
            return false;
        }
        self.head(tick, PieceKind::Fine, 0, true, length);
        let (start, [[a, b], [c, d]]) = (self.out.len(), disc.centre.map(u16::to_le_bytes));
        self.out.extend_from_slice(&[layer.level().0, disc.shift, a, b, c, d, disc.radius]);
        layer.runs(disc).for_each(|run| self.out.extend_from_slice(run));
        if is_checked {
            let checksum = fine_checksum(layer.of_showing, &self.out[start..]);
            self.out.extend_from_slice(&checksum);
        }
        true
    }

    fn head(&mut self, tick: Tick, kind: PieceKind, offset: u16, is_last: bool, length: usize) {
        let age = u8::try_from(self.newest.since(tick)).expect("no piece is kept for so long");
        let [[a, b], [c, d]] =
            [offset, length as u16 | (kind as u16) << LENGTH_BITS | u16::from(is_last) << 15]
                .map(u16::to_le_bytes);
        self.out.extend_from_slice(&[age, a, b, c, d]);
    }
}

impl Drop for CrowdWriter<'_> {
    fn drop(&mut self) {
        packet::finish(self.start, self.out);
    }
}

/// What a player wants to be sent, and what has reached them. Each one replaces the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch {
    /// That of the hello. It counts only for the seat that this attempt was given. So 0 says only what the client
    /// `knows`, and with a hello its budget.
    pub attempt: u32,
    /// The most that the player wants in any second, with all overheads. It is kept within [`Watch::BUDGETS_KBIT`].
    pub budget_kbit: u16,
    /// Whether the player wants the whole crowd.
    pub wants_crowd: bool,
    pub knows: Knows,
    /// Around where the crowd is to be finest, in a view's steps, if not around the player's body.
    pub camera: Option<[u32; 2]>,
    pub receipt: Option<Receipt>,
    /// None from a player who does not decode.
    pub holdings: Option<Holdings>,
}

impl Watch {
    pub const BUDGETS_KBIT: std::ops::RangeInclusive<u16> = 100..=300;
}

/// The additions to version 2 that a client can read, as they stand in a `Watch`'s flags. Each would mislead a client that
/// is older than it, so a gate sends it to nobody else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Knows(pub(crate) u8);

impl Knows {
    pub const NOTHING: Knows = Knows(0);
    /// A piece of the fine layer ends in a checksum.
    pub const FINE_CHECKSUM: Knows = Knows(1 << 4);
    /// A scene may end in its views' sizes, and a key or delta may begin with notes.
    pub const SIZES_AND_NOTES: Knows = Knows(1 << 5);
    /// Cues come with their places in the set list.
    pub const LIST_PLACES: Knows = Knows(1 << 6);
    pub const ALL: Knows = Knows(Knows::FINE_CHECKSUM.0 | Knows::SIZES_AND_NOTES.0 | Knows::LIST_PLACES.0);

    #[inline]
    pub fn has(self, addition: Knows) -> bool {
        self.0 & addition.0 == addition.0
    }
}

/// Which of this gate's `Crowd` messages have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The highest serial, and how long ago that message came.
    pub serial: u16,
    pub waited_ms: u16,
    /// Bit `n` is set if the one that is `n` before it has come.
    pub heard: u64,
}

/// The last showing that a player has decoded of each slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holdings {
    pub newest: Tick,
    /// Bit `n` of `ages[period]` is set if they hold the showing of tick `newest - 30 * period - n`.
    pub ages: [u32; Holdings::PERIODS],
}

impl Holdings {
    /// A showing that is older is not worth going on from.
    pub const PERIODS: usize = 4;

    pub fn of(newest: Tick, held: impl Iterator<Item = Tick>) -> Holdings {
        let mut ages = [0; Holdings::PERIODS];
        for age in held.filter_map(|tick| newest.0.checked_sub(tick.0)) {
            ages.get_mut((age / SLICES) as usize).into_iter().for_each(|word| *word |= 1 << (age % SLICES));
        }
        Holdings { newest, ages }
    }

    pub fn ticks(self) -> impl Iterator<Item = Tick> {
        (0..).zip(self.ages).flat_map(move |(period, word)| {
            let rests =
                std::iter::successors(Some(word % (1 << SLICES)), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|&rest| rest != 0)
                .map(move |rest| self.newest - (period * SLICES + u64::from(rest.trailing_zeros())))
        })
    }
}

fields! { Receipt { serial, waited_ms, heard } }

impl Field for Watch {
    fn put(&self, out: &mut Vec<u8>) {
        self.attempt.put(out);
        self.budget_kbit.put(out);
        let flags =
            [self.wants_crowd, self.camera.is_some(), self.receipt.is_some(), self.holdings.is_some()];
        out.push(flags.into_iter().rev().fold(0, |byte, flag| byte << 1 | u8::from(flag)) | self.knows.0);
        self.camera.iter().flatten().for_each(|at| at.put(out));
        self.receipt.iter().for_each(|receipt| receipt.put(out));
        if let Some(holdings) = self.holdings {
            holdings.newest.put(out);
            holdings.ages.iter().for_each(|word| word.put(out));
        }
    }

    fn get(from: &mut Reader) -> Result<Watch, Malformed> {
        let (attempt, budget_kbit, flags): (_, _, u8) = (from.get()?, from.get()?, from.get()?);
        let camera = if flags & 2 != 0 { Some([from.get()?, from.get()?]) } else { None };
        let receipt = if flags & 4 != 0 { Some(from.get()?) } else { None };
        let mut read = || {
            Ok(Holdings { newest: from.get()?, ages: [from.get()?, from.get()?, from.get()?, from.get()?] })
        };
        let holdings = if flags & 8 != 0 { Some(read()?) } else { None };
        let (wants_crowd, knows) = (flags & 1 != 0, Knows(flags & Knows::ALL.0));
        Ok(Watch { attempt, budget_kbit, wants_crowd, knows, camera, receipt, holdings })
    }
}
