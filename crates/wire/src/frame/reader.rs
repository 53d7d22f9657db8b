//! Reads frames, and keeps the lists that later ones may be written against.

use fearless_simd::Level;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::bits::BitReader;
use super::history::{FrameReceipt, KEPT};
use super::list::{Chunk, List, Lists, Source, Span, prefetch};
use super::unpacker::unpack;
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
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FrameReader {
    /// The one that was last added to, and the others from the latest.
    present: Option<Seat>,
    earlier: Vec<Seat>,
}

/// The lists that have come on one seat.
#[derive(Debug, Serialize, Deserialize)]
struct Seat {
    /// Its low bits.
    attempt: u8,
    /// How many lists have come on other seats since its last.
    passed_by: u32,
    newest: Tick,
    /// Bit `n` stands for the near list of `n` ticks before the newest, and for the far one.
    kept: [u64; 2],
    /// The far ones that have a third chunk, and a fourth.
    longer: [u64; 2],
    /// Until one has a view, there are none.
    lists: Box<[Lists]>,
}

impl FrameReader {
    /// Gives nothing if the frame is written against a list that is no longer kept. It is then as if it had been lost.
    pub fn read<'a>(&mut self, frame: PackedFrame<'a>) -> Option<Frame<'a>> {
        let (attempt, mut sections) = (frame.attempt(), Vec::with_capacity(4));
        if let Some(seat) = self.seat(attempt).filter(|seat| !seat.lists.is_empty()) {
            frame.scenes().for_each(|heading| seat.prefetch(heading));
        }
        // The frame's last list of the nearest, and the one that is being read.
        let (mut lists, mut near_tick) = (None::<[List; 2]>, None);
        let mut last = 0;
        for section in frame.sections() {
            let Heading { tick, tier, is_kept, list: bytes } = match section {
                Section::Scene(heading) => heading,
                Section::Grid(grid) => {
                    sections.push(Section::Grid(grid));
                    continue;
                }
            };
            let (is_coarse, mut chunks) = (tier == Tier::Farther, &[Chunk::EMPTY; 2][..]);
            let mut scene = Scene { tick, tier, views: Vec::new(), sizes: Vec::new() };
            if !bytes.is_empty() {
                let ([one, other], from) = (lists.get_or_insert_default(), &mut BitReader::new(bytes));
                let (near, list) = if last == 0 { (one, other) } else { (other, one) };
                let (base, ticks) = match Source::take(from) {
                    Source::None => (&[][..], 0),
                    Source::Earlier => (near.chunks(), tick.0.wrapping_sub(near_tick?) as i64),
                    Source::Kept(ticks) => (self.seat(attempt)?.list(tick, ticks, is_coarse)?, ticks),
                };
                scene.sizes = unpack(Level::new(), from, (base, Span::of(ticks)), is_coarse, list);
                (scene.views, chunks) = (list.views(is_coarse), list.chunks());
                if tier.is_nearest() {
                    (near_tick, last) = (Some(tick.0), 1 - last);
                }
            }
            if is_kept {
                self.heard_on(attempt).keep(tick, is_coarse, chunks, scene.views.is_empty());
            }
            sections.push(Section::Scene(scene));
        }
        Some(Frame(sections))
    }

    /// What to tell the gate that has the seat of this attempt, if it has sent anything to keep.
    pub fn receipt(&self, attempt: u32) -> Option<FrameReceipt> {
        let Seat { attempt, newest, kept: [own, farther], .. } = *self.seat(attempt as u8)?;
        Some(FrameReceipt { attempt, newest: newest.0 as u32, own: own as u32, farther: farther as u32 })
    }

    /// For a new attempt, whose low bits an old one may have had.
    pub fn forget(&mut self, attempt: u32) {
        self.present.take_if(|seat| seat.attempt == attempt as u8);
        self.earlier.retain(|seat| seat.attempt != attempt as u8);
    }

    fn seat(&self, attempt: u8) -> Option<&Seat> {
        self.present.iter().chain(&self.earlier).find(|seat| seat.attempt == attempt)
    }

    fn heard_on(&mut self, attempt: u8) -> &mut Seat {
        if let Some(other) = self.present.take_if(|seat| seat.attempt != attempt) {
            self.earlier.insert(0, Seat { passed_by: 0, ..other });
        }
        if self.present.is_none() {
            self.present = self.earlier.extract_if(.., |seat| seat.attempt == attempt).next();
            self.earlier.truncate(MOST_SEATS - 1);
        }
        self.earlier.iter_mut().for_each(|seat| seat.passed_by += 1);
        self.earlier.pop_if(|seat| seat.passed_by >= OUTDATED_AFTER);
        self.present.get_or_insert_with(|| {
            let (passed_by, newest, kept, longer, lists) = Default::default();
            Seat { attempt, passed_by, newest, kept, longer, lists }
        })
    }
}

impl Seat {
    /// The one of so many `ticks` before this one, if it is kept.
    fn list(&self, tick: Tick, ticks: i64, is_far: bool) -> Option<&[Chunk]> {
        let tick = Tick(tick.0.checked_add_signed(-ticks)?);
        let age = self.newest.0.checked_sub(tick.0).filter(|&age| age < LISTS as u64)?;
        let Lists { near, far } = self.lists.get(slot(tick))?;
        let count = 2 + (self.longer[0] >> age & 1) + (self.longer[1] >> age & 1);
        (self.kept[usize::from(is_far)] >> age & 1 == 1)
            .then(|| if is_far { &far[..count as usize] } else { near })
    }

    /// All of a frame's lists are then waited for together.
    fn prefetch(&self, Heading { tick, tier, is_kept, list }: Heading) {
        if let Source::Kept(ticks) = Source::take(&mut BitReader::new(list)) {
            self.list(tick, ticks, tier == Tier::Farther).into_iter().for_each(prefetch);
        }
        let Lists { near, far } = &self.lists[slot(tick)];
        prefetch(if !is_kept {
            &[]
        } else if tier == Tier::Farther {
            &far[..3]
        } else {
            near
        });
    }

    fn keep(&mut self, tick: Tick, is_far: bool, chunks: &[Chunk], is_empty: bool) {
        let [later, age] =
            [tick.since(self.newest), self.newest.since(tick)].map(|ticks| ticks.min(99) as u32);
        if age >= LISTS as u32 || (!is_far && chunks.len() > 2) {
            return;
        }
        self.kept.iter_mut().chain(&mut self.longer).for_each(|set| *set = set.unbounded_shl(later));
        self.newest = tick.max(self.newest);
        self.kept[usize::from(is_far)] |= 1 << age;
        if self.lists.is_empty() && !is_empty {
            self.lists = Lists::for_ticks(LISTS);
        }
        match self.lists.get_mut(slot(tick)) {
            Some(Lists { far, .. }) if is_far => {
                far[..chunks.len()].copy_from_slice(chunks);
                self.longer[0] |= u64::from(chunks.len() > 2) << age;
                self.longer[1] |= u64::from(chunks.len() > 3) << age;
            }
            Some(Lists { near, .. }) => near.copy_from_slice(chunks),
            None => {}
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
