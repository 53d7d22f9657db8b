//! Reads frames, and keeps the lists that later ones may be written against.

use quayside_world::Tick;

use super::bits::BitReader;
use super::history::{FrameReceipt, KEPT};
use super::list::{Lane, Source, Span, unpack, views};
use super::{Heading, PackedFrame, Section, Tier};
use crate::{Size, View};

/// Of each kind, by tick. They are more than a gate keeps, so a frame that 16 later ticks have overtaken can still be read.
const LISTS: usize = KEPT + 17;
/// A player's own gate, the one before, and one more.
const MOST_SEATS: usize = 3;
/// A seat's lists are dropped when so many have come from others, which takes ten seconds.
const OUTDATED_AFTER: u32 = 600;

/// What a player sees nearby.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<'a>(Vec<Section<'a>>);

/// Some bodies as they are in one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scene {
    pub tick: Tick,
    pub tier: Tier,
    views: Vec<View>,
    /// Empty if all are grown.
    sizes: Vec<Size>,
}

/// Reads all the frames that one player is sent, by any gate and in any order.
#[derive(Debug, Default)]
pub struct FrameReader {
    /// The one that was last added to comes first.
    seats: Vec<Seat>,
    /// The frame's last list of the nearest, and room for another list.
    near: Vec<Lane>,
    spare: Vec<Lane>,
}

/// The lists that have come on one seat.
#[derive(Debug)]
struct Seat {
    /// It also names the seat.
    receipt: FrameReceipt,
    newest: Tick,
    /// How many lists have come on other seats since its last.
    passed_by: u32,
    /// The nearest and the farther.
    lists: Box<[[Kept; 2]; LISTS]>,
}

type Kept = (Tick, Vec<Lane>);

impl FrameReader {
    /// Gives nothing if the frame is written against a list that is no longer kept. It is then as if it had been lost.
    pub fn read<'a>(&mut self, frame: PackedFrame<'a>) -> Option<Frame<'a>> {
        let (mut sections, mut near_tick) = (Vec::with_capacity(4), None);
        for section in frame.sections() {
            sections.push(match section {
                Section::Scene(heading) => {
                    Section::Scene(self.scene(frame.attempt(), heading, &mut near_tick)?)
                }
                Section::Grid(grid) => Section::Grid(grid),
            });
        }
        Some(Frame(sections))
    }

    /// What to tell the gate that has the seat of this attempt, if it has sent anything to keep.
    pub fn receipt(&self, attempt: u32) -> Option<FrameReceipt> {
        self.seat(attempt as u8).map(|seat| seat.receipt)
    }

    /// For a new attempt, whose low bits an old one may have had.
    pub fn forget(&mut self, attempt: u32) {
        self.seats.retain(|seat| seat.receipt.attempt != attempt as u8);
    }

    fn seat(&self, attempt: u8) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.receipt.attempt == attempt)
    }

    fn scene(&mut self, attempt: u8, heading: Heading, near_tick: &mut Option<Tick>) -> Option<Scene> {
        let Heading { tick, tier, is_kept, list } = heading;
        let (is_coarse, mut lanes, mut sizes) =
            (tier == Tier::Farther, std::mem::take(&mut self.spare), Vec::new());
        lanes.clear();
        if !list.is_empty() {
            let from = &mut BitReader::new(list);
            let (then, base) = match Source::take(from) {
                Source::None => (tick, &[][..]),
                Source::Earlier => ((*near_tick)?, &self.near[..]),
                Source::Kept(ticks) => {
                    let then = Tick(tick.0.wrapping_add_signed(-ticks));
                    let (held, base) = &self.seat(attempt)?.lists[slot(then)][usize::from(is_coarse)];
                    (*held == then).then_some((then, &base[..]))?
                }
            };
            lanes.extend_from_slice(base);
            sizes = unpack(from, &mut lanes, Span::of(tick.0.wrapping_sub(then.0) as i64), is_coarse);
        }
        let scene = Scene { tick, tier, views: views(&lanes, is_coarse), sizes };
        if is_kept {
            self.keep(attempt, tick, is_coarse, &lanes);
        }
        if tier.is_nearest() && !list.is_empty() {
            std::mem::swap(&mut self.near, &mut lanes);
            *near_tick = Some(tick);
        }
        self.spare = lanes;
        Some(scene)
    }

    fn keep(&mut self, attempt: u8, tick: Tick, is_coarse: bool, lanes: &[Lane]) {
        if self.seats.first().is_none_or(|seat| seat.receipt.attempt != attempt) {
            let known = self.seats.iter().position(|seat| seat.receipt.attempt == attempt);
            let seat = known.map_or_else(|| Seat::new(attempt), |at| self.seats.remove(at));
            self.seats.insert(0, Seat { passed_by: 0, ..seat });
            self.seats.truncate(MOST_SEATS);
        }
        self.seats[1..].iter_mut().for_each(|seat| seat.passed_by += 1);
        self.seats.pop_if(|seat| seat.passed_by >= OUTDATED_AFTER);

        let Seat { receipt, newest, lists, .. } = &mut self.seats[0];
        let (held, list) = &mut lists[slot(tick)][usize::from(is_coarse)];
        if tick > *held {
            *held = tick;
            list.clear();
            list.reserve_exact(lanes.len());
            list.extend_from_slice(lanes);
            let [later, age] = [tick.since(*newest), newest.since(tick)].map(|ticks| ticks.min(99) as u32);
            *newest = tick.max(*newest);
            let mut had = [receipt.own, receipt.farther].map(|had| had.unbounded_shl(later));
            had[usize::from(is_coarse)] |= 1u32.unbounded_shl(age);
            *receipt = FrameReceipt { attempt, newest: newest.0 as u32, own: had[0], farther: had[1] };
        }
    }
}

impl Seat {
    fn new(attempt: u8) -> Seat {
        let receipt = FrameReceipt { attempt, ..FrameReceipt::default() };
        Seat {
            receipt,
            newest: Tick(0),
            passed_by: 0,
            lists: Box::new(std::array::from_fn(|_| Default::default())),
        }
    }
}

fn slot(tick: Tick) -> usize {
    (tick.0 % LISTS as u64) as usize
}

impl<'a> Frame<'a> {
    pub fn sections(&self) -> impl Iterator<Item = &Section<'a>> {
        self.0.iter()
    }

    pub fn scenes(&self) -> impl Iterator<Item = &Scene> {
        self.0.iter().filter_map(|section| match section {
            Section::Scene(scene) => Some(scene),
            Section::Grid(_) => None,
        })
    }

    pub fn into_scenes(self) -> impl Iterator<Item = Scene> + use<'a> {
        self.0.into_iter().filter_map(Section::scene)
    }
}

impl Scene {
    pub fn is_final(&self) -> bool {
        matches!(self.tier, Tier::Final { .. })
    }

    pub fn count(&self) -> usize {
        self.views.len()
    }

    /// The player's own body, if the scene is of the nearest.
    pub fn own(&self) -> Option<View> {
        self.views.first().copied().filter(|_| self.tier.is_nearest())
    }

    pub fn views(&self) -> impl ExactSizeIterator<Item = View> + Clone {
        self.views.iter().copied()
    }

    /// One for each view, in their order. A gate sends none in final scenes, and all then seem grown.
    pub fn sizes(&self) -> impl Iterator<Item = Size> {
        self.sizes.iter().copied().chain(std::iter::repeat(Size::GROWN)).take(self.count())
    }
}
