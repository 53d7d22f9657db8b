//! The codes of a showing of the whole crowd. Nearly everyone needs the same delta. The others are made only while they are asked for.

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use quayside_world::Tick;

use super::district_code::{DISTRICT_DELTA, DISTRICT_KEY, depth_of};
use super::districts::District;
use super::notes::CodedNotes;
use super::slice::{FORGETS, Slice};
use super::view::SLICES;

/// A delta can start from a showing that is this many periods earlier.
pub const LONGEST_LEAP: usize = 5;
/// After so many deltas in a row, all who hold a showing have the same history of it, however they began.
pub(super) const FULL_HISTORY: u8 = 3;
/// How many ways there are to send a showing.
const CODES: usize = 1 + FULL_HISTORY as usize + LONGEST_LEAP;

/// What a player has of one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Held {
    pub tick: Tick,
    /// How many deltas of one period have led to it, up to [`FULL_HISTORY`].
    pub(super) history: u8,
    pub district: District,
}

impl Held {
    /// For one who has been following it for some time.
    pub fn in_full(tick: Tick) -> Held {
        Held { tick, history: FULL_HISTORY, district: District::WHOLE }
    }

    /// What a player holds once they have decoded a key or delta. `before` is what they held of that slice.
    pub fn after(before: Option<Held>, slice: &Slice, piece: &[u8]) -> Held {
        let Slice { tick, district, .. } = *slice;
        match (before, CodedNotes::split(piece).and_then(|(_, piece)| piece.split_first_chunk::<6>())) {
            (_, Some(([DISTRICT_KEY | DISTRICT_DELTA, ..], code))) => {
                Held { tick, history: depth_of(code), district }
            }
            (Some(before), Some(([1..FORGETS, ..], _))) => before.next(tick),
            (Some(before), Some(([FORGETS..=u8::MAX, ..], _))) => {
                Held::without_history(before.tick).next(tick)
            }
            _ => Held::without_history(tick),
        }
    }

    pub fn without_history(tick: Tick) -> Held {
        Held { tick, history: 0, district: District::WHOLE }
    }

    /// Whether the next delta, to `tick`, has no history to use.
    pub(super) fn forgets(self, tick: Tick) -> bool {
        self.history == 0 || self.tick + SLICES != tick
    }

    pub(super) fn next(self, tick: Tick) -> Held {
        let history = if self.tick + SLICES == tick { FULL_HISTORY.min(self.history + 1) } else { 0 };
        Held { tick, history, district: District::WHOLE }
    }
}

/// One of the ways to send a showing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Key,
    /// The delta of those who have had every showing.
    Usual,
    /// For those who have had only so many deltas since a key or a leap. Leaving history out of keys makes them
    /// 30% shorter, and these only a little longer.
    Early(u8),
    /// A delta over so many periods, for those who have missed some.
    Leap(u8),
    /// Of a crowd that has districts: a delta from one of a period before, or a key.
    District {
        from: Option<District>,
        to: District,
    },
}

impl Code {
    #[inline]
    pub fn is_key(self) -> bool {
        matches!(self, Code::Key | Code::District { from: None, .. })
    }

    fn number(self) -> usize {
        match self {
            Code::Key | Code::District { .. } => 0,
            Code::Early(history) => (1 + history).into(),
            Code::Leap(periods) => (FULL_HISTORY + periods - 1).into(),
            Code::Usual => CODES - 1,
        }
    }
}

/// All that is made of a showing of the whole crowd.
#[derive(Debug)]
pub struct Pieces {
    pub(super) slice: Arc<Slice>,
    /// The showings before it, newest first.
    pub(super) earlier: Vec<Arc<Slice>>,
    /// What the usual delta starts from, and that delta.
    pub(super) usual: Option<(Held, Vec<u8>)>,
    pub(super) others: [OnceLock<Vec<u8>>; CODES - 1],
    /// A bit for each of those that anyone has asked for.
    pub(super) asked: AtomicU16,
    /// Every code begins with these. Empty if there is nothing to note.
    pub(super) notes: Vec<u8>,
    /// Empty if the showing needs none.
    pub(super) bends: Vec<u8>,
    pub(super) checksum: u32,
}

impl Pieces {
    pub fn tick(&self) -> Tick {
        self.slice.tick
    }

    /// How to send it to a player, and what they then hold.
    #[inline]
    pub fn code_from(&self, held: Option<Held>) -> (Code, Held) {
        let (tick, usual) = (self.tick(), self.usual.as_ref().map(|(from, _)| *from));
        let Some(mut held) = held.filter(|held| self.earlier.iter().any(|it| it.tick == held.tick)) else {
            return (Code::Key, Held::without_history(tick));
        };
        // They have a history that this encoder lacks.
        if held.tick + SLICES != tick || usual.is_none_or(|usual| usual.history < held.history) {
            held.history = 0;
        }
        let code = match tick.since(held.tick) / SLICES {
            _ if usual
                .is_some_and(|usual| usual == held || (usual.tick == held.tick && usual.forgets(tick))) =>
            {
                Code::Usual
            }
            1 => Code::Early(held.history),
            periods => Code::Leap(periods as u8),
        };
        (code, held.next(tick))
    }

    /// The code must be a key, or one that [`Pieces::code_from`] has given. The usual delta of a first showing is empty.
    #[inline]
    pub fn bytes(&self, code: Code) -> &[u8] {
        match code {
            Code::Usual => self.usual.as_ref().map_or(&[], |(_, delta)| delta),
            _ => {
                if self.asked.load(Relaxed) >> code.number() & 1 == 0 {
                    self.asked.fetch_or(1 << code.number(), Relaxed);
                }
                self.other(code)
            }
        }
    }

    /// Makes those of a newcomer's codes that have been asked of an earlier showing.
    pub(super) fn prepare_like(&self, earlier: &Pieces) {
        let young =
            (0..FULL_HISTORY).map(|history| Some(Held { history, ..Held::in_full(self.tick() - SLICES) }));
        let codes = young.chain([None]).map(|held| self.code_from(held).0);
        for code in
            codes.filter(|&code| code != Code::Usual && earlier.asked.load(Relaxed) >> code.number() & 1 == 1)
        {
            self.other(code);
        }
    }

    fn other(&self, code: Code) -> &[u8] {
        self.others[code.number()].get_or_init(|| [&self.notes[..], &self.encode(code)].concat())
    }

    #[cold]
    fn encode(&self, code: Code) -> Vec<u8> {
        let step =
            |from: &Slice, forgets, to: &Slice| from.encode_next(forgets, to.tick, to.level, &to.views());
        match code {
            Code::Key | Code::Usual | Code::District { .. } => self.slice.encode_key(),
            Code::Leap(periods) => {
                let base =
                    self.earlier.iter().find(|it| it.tick + u64::from(periods) * SLICES == self.tick());
                step(base.expect("it was offered"), true, &self.slice).1
            }
            Code::Early(history) => {
                // Goes the way that the player has come.
                let (since, first) = (&self.earlier[..history.into()], &self.earlier[usize::from(history)]);
                let mut path = since.iter().rev().chain([&self.slice]);
                let start = step(first, true, path.next().expect("it ends in this showing"));
                path.fold(start, |(held, _), next| step(&held, false, next)).1
            }
        }
    }
}
