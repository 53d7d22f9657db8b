//! The keys and deltas of districts. A gate makes hundreds in a tick, so nothing is learnt as they are written: each body's move is
//! coded once, and a delta is the codes of its members, end to end. So is most of a key.

use std::sync::LazyLock;

use quayside_world::{BodyId, Tick};

use super::bits::{BitReader, BitString, BitWriter, Bits, LongString};
use super::chosen::Chosen;
use super::districts::District;
use super::model::{MOST_MOVE, Moves};
use super::slice::{CELL_BITS, MOST_MEMBERS, Member, Slice};
use super::view::{FarView, Level, SLICES};

/// A piece's first byte, in place of its periods.
pub const DISTRICT_KEY: u8 = 127;
pub const DISTRICT_DELTA: u8 = 126;
/// Members' moves are the same for all who have had so many deltas in a row.
pub const FULL_DEPTH: u8 = 2;

/// By speed and by change of speed, and then one for members who have no moves.
const CLASSES: usize = 4 * 3 + 1;
/// A move that is within so many cells of the expected one is coded by its rank among those, nearest first.
const RANKED: i32 = 7;
const SIDE: usize = 2 * RANKED as usize + 1;
const UNRANKED: u32 = (SIDE * SIDE) as u32;
/// Rice codes' shifts for the gaps in a list of a few members.
const SPARSE: u32 = 5;

struct Ranking {
    misses: [[i32; 2]; SIDE * SIDE],
    ranks: [[u8; SIDE]; SIDE],
}

/// By whether the expected move is a quarter of a cell beyond a whole one, along each axis.
static RANKINGS: LazyLock<[Ranking; 4]> = LazyLock::new(|| {
    [[0, 0], [0, 1], [1, 0], [1, 1]].map(|lean: [i32; 2]| {
        let mut misses = std::array::from_fn(|nth| [nth / SIDE, nth % SIDE].map(|it| it as i32 - RANKED));
        misses.sort_unstable_by_key(|&[x, y]: &[i32; 2]| {
            ((4 * x - lean[0]).pow(2) + (4 * y - lean[1]).pow(2), x, y)
        });
        let mut ranks = [[0; SIDE]; SIDE];
        (0..)
            .zip(misses)
            .for_each(|(rank, [x, y])| ranks[(x + RANKED) as usize][(y + RANKED) as usize] = rank);
        Ranking { misses, ranks }
    })
});

/// What is expected of a member's next move.
#[derive(Clone, Copy)]
struct Guess {
    class: usize,
    whole: [i32; 2],
    /// Along each axis, the side of the `whole` on which it is more likely to be.
    signs: [i32; 2],
    ranking: &'static Ranking,
}

impl Guess {
    /// It is the mean of the last two, or after a sharp turn the last, and a quarter of a cell shorter.
    #[inline]
    fn after(moves: Option<Moves>) -> Guess {
        let [last, before] = moves.unwrap_or_default().map(|it| it.map(i32::from));
        let most =
            |of: fn(i32, i32) -> i32| of(last[0], before[0]).abs().max(of(last[1], before[1]).abs()) as usize;
        let (speed, change) = (most(|last, before| last + before), most(|last, before| last - before));
        let twice = [0, 1].map(|axis| last[axis] + if change > 2 { last[axis] } else { before[axis] });
        Guess {
            class: if moves.is_some() { 3 * speed.min(3) + change.min(2) } else { CLASSES - 1 },
            whole: twice.map(|it| it / 2),
            signs: twice.map(|it| if (it % 2 == 0) == (it < 0) { 1 } else { -1 }),
            ranking: &RANKINGS[2 * usize::from(twice[0] != 0) + usize::from(twice[1] != 0)],
        }
    }

    #[inline]
    fn rank(self, moved: [i8; 2]) -> u32 {
        let [x, y] = [0, 1]
            .map(|axis| (self.signs[axis] * (i32::from(moved[axis]) - self.whole[axis]) + RANKED) as usize);
        self.ranking.ranks.get(x).and_then(|row| row.get(y)).map_or(UNRANKED, |&rank| rank.into())
    }

    /// None if it is out of reach.
    #[inline]
    fn code(self, bits: &mut impl Bits, shifts: &Shifts, moved: [i8; 2]) -> Option<[i8; 2]> {
        let moved =
            match self.ranking.misses.get(bits.rice(shifts[self.class].into(), self.rank(moved)) as usize) {
                Some(miss) => [0, 1].map(|axis| self.whole[axis] + self.signs[axis] * miss[axis]),
                None => moved.map(|it| bits.bits(6, (i32::from(it) + 32) as u32) as i32 - 32),
            };
        moved.iter().all(|cells| cells.abs() <= MOST_MOVE).then(|| moved.map(|it| it as i8))
    }
}

/// Of each class's Rice code.
type Shifts = [u8; CLASSES];

/// What all the pieces of one showing are made from.
#[derive(Debug)]
pub struct Codes {
    shifts: Shifts,
    depth: u8,
    /// By member of the showing before, unless it has gone.
    steps: Vec<Option<Step>>,
    /// By member, for a reader who knows nothing of it.
    introductions: Vec<(Spot, LongString)>,
}

/// Who a member is, and its cell. How that is coded depends on the others in its piece.
#[derive(Clone, Copy, Debug, Default)]
struct Spot {
    body: BodyId,
    cell: [u32; 2],
}

#[derive(Clone, Copy, Debug)]
struct Step {
    to: u32,
    has_new_deeds: bool,
    moved: BitString,
}

impl Codes {
    /// The showing has followed from the `base`, and from `depth` periods in all.
    pub fn new(base: &[Member], members: &[Member], depth: u8) -> Codes {
        let (mut moves, mut nth) = (Vec::with_capacity(base.len()), 0);
        let mut lengths = [[0; 4]; CLASSES];
        for old in base {
            nth += members[nth..].iter().take_while(|new| new.view.body < old.view.body).count();
            let new = members.get(nth).filter(|new| new.view.body == old.view.body);
            let moved = new.and_then(|new| Some((nth, Guess::after(old.moves), new.moves?[0])));
            if let Some((_, guess, moved)) = moved {
                for (shift, length) in (0..).zip(&mut lengths[guess.class]) {
                    let mut string = BitString::default();
                    string.rice(shift, guess.rank(moved));
                    *length += string.count();
                }
            }
            moves.push(moved);
        }
        // The moves in keys are coded as if they had no past, though few may be so now.
        lengths[CLASSES - 1][0] += 1;
        let shifts =
            lengths.map(|lengths| (0..4).min_by_key(|&shift| lengths[usize::from(shift)]).unwrap_or(0));
        let step = |(moved, old): (Option<(usize, Guess, _)>, &Member)| {
            let ((to, guess, moved), mut string) = (moved?, BitString::default());
            guess.code(&mut string, &shifts, moved);
            let (old, new) = (old.view, members[to].view);
            let has_new_deeds = (new.height, new.pose, new.onset) != (old.height, old.pose, 0);
            Some(Step { to: to as u32, has_new_deeds, moved: string })
        };
        let mut bits = BitWriter::default();
        let introduce = |&member: &Member| {
            let spot = Spot { body: member.view.body, cell: member.view.cell };
            code_manner(&mut bits, &shifts, spot, member);
            (spot, bits.take())
        };
        let introductions = members.iter().map(introduce).collect();
        Codes { shifts, depth, steps: moves.into_iter().zip(base).map(step).collect(), introductions }
    }

    /// A member's share of a delta's moves, in bits.
    pub fn mean_bits(&self) -> f32 {
        let steps = self.steps.iter().flatten();
        steps.clone().map(|step| step.moved.count()).sum::<u32>() as f32 / steps.count().max(1) as f32
    }

    /// What follows a key's checksum.
    pub fn key(&self, showing: &Slice, district: District, to: &Chosen) -> Vec<u8> {
        let mut bits = self.begin(Some(district));
        self.introduce(&mut bits, showing.tick, to);
        bits.finish()
    }

    /// The same of a delta, from members of the `base`. It names the `district` if that is another.
    pub fn delta(
        &self,
        [base, showing]: [&Slice; 2],
        district: Option<District>,
        [from, to]: [&Chosen; 2],
    ) -> Vec<u8> {
        let (mut bits, mut gone, mut changed) = (self.begin(district), Vec::new(), Vec::new());
        let (mut moves, mut stayers, mut count) =
            (BitWriter::default(), Chosen::none_of(showing.members.len()), 0);
        from.each(|old| match self.steps[old as usize].filter(|step| to.has(step.to)) {
            None => gone.push(count + gone.len() as u32),
            Some(step) => {
                if step.has_new_deeds {
                    changed.push((count, old, step.to));
                }
                stayers.add(step.to);
                moves.put(step.moved);
                count += 1;
            }
        });
        code_list(&mut bits, &gone);
        bits.append(&moves);
        code_list(&mut bits, &Vec::from_iter(changed.iter().map(|it| it.0)));
        for (_, old, new) in changed {
            code_deeds(&mut bits, base.members[old as usize].view, showing.members[new as usize].view);
        }
        self.introduce(&mut bits, showing.tick, &to.without(&stayers));
        bits.finish()
    }

    fn introduce(&self, bits: &mut BitWriter, tick: Tick, members: &Chosen) {
        let members = members.map(|nth| &self.introductions[nth]);
        code_spots(bits, tick, members.iter().map(|it| it.0), |bits, nth, _| {
            bits.put_long(members[nth].1);
            Some(())
        });
    }

    fn begin(&self, district: Option<District>) -> BitWriter {
        let mut bits = BitWriter::default();
        code_heading(&mut bits, self.depth, district, self.shifts);
        bits
    }
}

fn code_heading(
    bits: &mut impl Bits,
    depth: u8,
    district: Option<District>,
    shifts: Shifts,
) -> (u8, Option<District>, Shifts) {
    let depth = bits.bits(2, depth.into()) as u8;
    let district =
        bits.flag(district.is_some()).then(|| District(bits.bits(32, district.unwrap_or_default().0)));
    (depth, district, shifts.map(|shift| bits.bits(2, shift.into()) as u8))
}

/// From how many periods the members' moves follow. `code` is what comes after a piece's checksum.
pub fn depth_of(code: &[u8]) -> u8 {
    code.first().map_or(0, |byte| (byte & 3).min(FULL_DEPTH))
}

/// `base` is None for a key.
pub fn decode(tick: Tick, level: Level, code: &[u8], base: Option<&Slice>) -> Option<Slice> {
    let bits = &mut BitReader::new(code);
    let (_, district, shifts) = code_heading(bits, 0, None, Shifts::default());
    let mut members = match base {
        Some(base) => decode_stayers(bits, &shifts, level, base)?,
        None => Vec::new(),
    };
    code_spots(bits, tick, std::iter::empty(), |bits, _, spot| {
        code_manner(bits, &shifts, spot, Member::default()).map(|member| members.push(member))
    })?;
    members.sort_by_key(|member| member.view.body);
    let district = district.or(base.map(|base| base.district)).filter(|_| members.len() <= MOST_MEMBERS);
    Some(Slice::of(tick, level, district?, members))
}

fn decode_stayers(bits: &mut BitReader, shifts: &Shifts, level: Level, base: &Slice) -> Option<Vec<Member>> {
    let (mut gone, mut members) =
        (code_list(bits, &[])?.into_iter().peekable(), Vec::with_capacity(base.members.len()));
    for (_, old) in (0..).zip(&base.members).filter(|(nth, _)| gone.next_if_eq(nth).is_none()) {
        let moved = Guess::after(old.moves).code(bits, shifts, [0; 2])?;
        let from = base.cell_at(level, old.view);
        let cell = [0, 1].map(|axis| from[axis].wrapping_add_signed(moved[axis].into()) % (1 << CELL_BITS));
        members.push(old.after(moved, FarView { cell, onset: 0, ..old.view }));
    }
    for nth in code_list(bits, &[])? {
        let view = &mut members.get_mut(nth as usize)?.view;
        *view = code_deeds(bits, *view, *view);
    }
    Some(members)
}

/// Some indices, which rise. A reader passes none.
fn code_list(bits: &mut impl Bits, indices: &[u32]) -> Option<Vec<u32>> {
    let (count, mut least) = (bits.number(indices.len() as u32) as usize, 0u32);
    let code = |nth: usize| {
        let index = least.checked_add(bits.rice(SPARSE, indices.get(nth).map_or(0, |it| it - least)))?;
        least = index.checked_add(1)?;
        Some(index)
    };
    (count <= MOST_MEMBERS).then(|| (0..count).map(code).collect())?
}

/// Gives `old` with the height, pose and onset of `new`. Most changes are in jumping.
#[inline]
fn code_deeds(bits: &mut impl Bits, old: FarView, new: FarView) -> FarView {
    let mut view =
        FarView { pose: old.pose & !2 | (bits.bits(1, u32::from(new.pose >> 1)) as u8) << 1, ..old };
    if bits.flag((new.height, new.pose) != (view.height, view.pose)) {
        (view.height, view.pose) =
            (bits.number(new.height.into()) as u8, bits.bits(8, new.pose.into()) as u8);
    }
    view.onset = if FarView::is_acting(view.pose) { bits.unary(2, new.onset.into()) as u8 } else { 0 };
    view
}

/// Bodies that the reader knows nothing of. A reader passes none. After the spot of each, `manner` is to code the rest of it.
#[inline]
fn code_spots<B: Bits>(
    bits: &mut B,
    tick: Tick,
    mut spots: impl ExactSizeIterator<Item = Spot> + DoubleEndedIterator + Clone,
    mut manner: impl FnMut(&mut B, usize, Spot) -> Option<()>,
) -> Option<()> {
    let count = bits.number(spots.len() as u32) as usize;
    if count == 0 || count > MOST_MEMBERS {
        return (count == 0).then_some(());
    }
    let [first, last] = [spots.clone().next(), spots.clone().next_back()].map(Option::unwrap_or_default);
    let span = (last.body.0 - first.body.0) / SLICES as u32;
    let gap_shift = bits.bits(5, (span / count as u32 * 2 / 3).checked_ilog2().unwrap_or(0));
    let widen = |[[west, east], [south, north]]: [[u32; 2]; 2], Spot { cell: [x, y], .. }| {
        [[west.min(x), east.max(x)], [south.min(y), north.max(y)]]
    };
    let [(west, x_bits), (south, y_bits)] = (spots.clone().fold(first.cell.map(|it| [it; 2]), widen))
        .map(|[least, most]| (bits.number(least), bits.bits(5, u32::BITS - (most - least).leading_zeros())));
    let mut least = tick.0 % SLICES;
    for nth in 0..count {
        let Spot { body, cell: [x, y] } = spots.next().unwrap_or_default();
        let gap = bits.rice(gap_shift, (u64::from(body.0).saturating_sub(least) / SLICES) as u32);
        let body = BodyId((least + u64::from(gap) * SLICES).try_into().ok()?);
        least = u64::from(body.0) + SLICES;
        let x = west.wrapping_add(bits.bits(x_bits, x.wrapping_sub(west))) % (1 << CELL_BITS);
        let y = south.wrapping_add(bits.bits(y_bits, y.wrapping_sub(south))) % (1 << CELL_BITS);
        manner(bits, nth, Spot { body, cell: [x, y] })?;
    }
    Some(())
}

/// The deeds and moves of such a body. They take 94 bits at most.
fn code_manner(
    bits: &mut impl Bits,
    shifts: &Shifts,
    spot: Spot,
    Member { view, moves }: Member,
) -> Option<Member> {
    let view = code_deeds(bits, FarView { body: spot.body, cell: spot.cell, ..FarView::default() }, view);
    if !bits.flag(moves.is_some()) {
        return Some(Member { view, moves: None });
    }
    let [last, before] = moves.unwrap_or_default();
    let before = Guess::after(None).code(bits, shifts, before)?;
    Some(Member { view, moves: Some([Guess::after(Some([before; 2])).code(bits, shifts, last)?, before]) })
}
