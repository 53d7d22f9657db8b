//! One showing of a slice, in metres: where each of its bodies is, and how it came there.

use quayside_wire::{FarView, Fine, Member, Passage, SAMPLE_EVERY, SLICES, Size, Slice};
use quayside_world::{BodyId, Tick};

const SURFING: u8 = 1;
const AIRBORNE: u8 = 2;
const JUMP_TICKS: f32 = 13.0;
const JUMP_METRES: f32 = 0.23;
/// A body whose next showing is late walks on for this many periods.
const MOST_GUESSED: f32 = 1.0;
/// A body that hardly moves is put as near to where it was as its cell allows, and then this much nearer to the cell's
/// middle. Otherwise one that sways across an edge would slide a whole cell to and fro.
const PULL: f32 = 0.75;
/// One who is this many metres a period from where their moves lead back to has not come on foot.
const TELEPORTED: f32 = 8.0;
/// Whoever went another way in the period before is drawn on a curve. A half would be the parabola through all three places,
/// which overshoots, as people turn more suddenly than that.
const BEND: f32 = 0.25;

/// A far body, ready to be drawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure {
    pub body: BodyId,
    /// East, north and up, in metres. The height of a floor is rounded down to half a metre.
    pub metres: [f32; 3],
    /// In 256ths of a turn. Unknown for a far body that has not been seen to walk.
    pub facing: Option<u8>,
    /// As a view's.
    pub pose: u8,
    /// Between two showings, the lesser of their sizes.
    pub size: Size,
    /// The newest tick whose state this is drawn from.
    pub shown: Tick,
}

#[derive(Clone, Copy, Debug)]
struct Track {
    at: [f32; 3],
    /// One period earlier.
    from: [f32; 3],
    /// How far east and north it went in the period before that, if it was seen to.
    earlier_way: Option<[f32; 2]>,
    /// It has come from the showing of one period earlier.
    is_traced: bool,
    /// Only where the fine layer has placed it. From whole cells, a curve would mostly show their rounding.
    bend: [f32; 2],
    facing: Option<u8>,
    earlier_pose: u8,
    size: Size,
    earlier_size: Size,
    walks: bool,
    /// It is drawn only between these many ticks after its showing, if it is a newcomer or a leaver.
    stay: [i8; 2],
}

#[derive(Debug)]
pub struct Showing {
    slice: Slice,
    /// One for each member.
    tracks: Vec<Track>,
    fines: Vec<(usize, Fine)>,
    /// The tick of the showing before, and those of its members who have gone since.
    leavers: (Tick, Vec<(FarView, Track)>),
}

impl Showing {
    pub fn new(slice: Slice, last: Option<&Showing>) -> Showing {
        let periods = last.map_or(1, |last| slice.tick.since(last.tick()) / SLICES) as f32;
        let mut earlier =
            last.into_iter().flat_map(|last| last.slice.members.iter().zip(&last.tracks)).peekable();
        let side = slice.level.metres();
        let track = |(nth, &Member { view, moves }): (usize, &Member)| {
            let size = slice.notes.size_of(nth);
            while earlier.next_if(|(old, _)| old.view.body < view.body).is_some() {}
            let old = earlier.next_if(|(old, _)| old.view.body == view.body);
            let [x, y] = slice.level.corner(view.body, view.cell);
            let middle =
                [x + side / 2.0, y + side / 2.0, f32::from(view.height) * FarView::METRES_PER_HEIGHT];
            // A key or a leap brings no moves, but the showing before may tell them.
            let moves = moves.unwrap_or_else(|| {
                let cells = |old: &Track, axis: usize| (middle[axis] - old.at[axis]) / side / periods;
                let last = old.map(|(_, old)| [0, 1].map(|axis| cells(old, axis).round()));
                let is_on_foot = |last: &[f32; 2]| last.iter().all(|cells| cells.abs() * side < TELEPORTED);
                [last.filter(is_on_foot).unwrap_or_default().map(|cells| cells as i8); 2]
            });
            let way = [0, 1].map(|axis| f32::from(moves[0][axis]) + f32::from(moves[1][axis]));
            let walks = way[0].abs().max(way[1].abs()) >= 2.0 && moves[0] != [0; 2];
            let back = [moves[0][0], moves[0][1], 0].map(|cells| f32::from(cells) * side);
            let mut track = Track {
                at: middle,
                from: [0, 1, 2].map(|axis| middle[axis] - back[axis]),
                earlier_way: None,
                is_traced: false,
                bend: [0.0; 2],
                facing: walks
                    .then(|| (way[1].atan2(way[0]) / std::f32::consts::TAU * 256.0).round() as i32 as u8),
                earlier_pose: view.pose,
                size,
                earlier_size: old.map_or(size, |(_, old)| old.size),
                walks,
                stay: [i8::MIN, i8::MAX],
            };
            // One who has not come on foot is not drawn on the way.
            let has_walked = |old: &Track| {
                (0..2).all(|axis| (old.at[axis] - track.from[axis]).abs() < TELEPORTED * periods)
            };
            if let Some((member, old)) = old.filter(|(_, old)| has_walked(old)) {
                for axis in (0..2).filter(|_| !walks && moves[0].iter().all(|cells| cells.abs() <= 1)) {
                    track.at[axis] +=
                        (old.at[axis] - middle[axis]).clamp(-side / 2.0, side / 2.0) * (1.0 - PULL);
                }
                track.from = [0, 1, 2].map(|axis| track.at[axis] + (old.at[axis] - track.at[axis]) / periods);
                (track.facing, track.earlier_pose) = (track.facing.or(old.facing), member.view.pose);
                track.is_traced = periods == 1.0;
                track.earlier_way = (track.is_traced && old.is_traced).then(|| old.way());
            }
            passage_of(&slice.notes.newcomers, view).into_iter().for_each(|passage| track.arrive(passage));
            track
        };
        let leavers = last.map_or_else(Default::default, |last| {
            let has_gone = |(view, _): &(FarView, Track)| {
                slice.members.binary_search_by_key(&view.body, |member| member.view.body).is_err()
            };
            let passages = if periods == 1.0 { &slice.notes.leavers[..] } else { &[] };
            let leave = |(view, track): (FarView, Track)| (view, track.leaving(passage_of(passages, view)));
            (last.tick(), last.members().filter(has_gone).map(leave).collect())
        });
        Showing {
            tracks: slice.members.iter().enumerate().map(track).collect(),
            slice,
            fines: Vec::new(),
            leavers,
        }
    }

    fn members(&self) -> impl Iterator<Item = (FarView, Track)> {
        self.slice.members.iter().map(|member| member.view).zip(self.tracks.iter().copied())
    }

    pub fn tick(&self) -> Tick {
        self.slice.tick
    }

    pub fn as_sent(&self) -> (&Slice, &[(usize, Fine)]) {
        (&self.slice, &self.fines)
    }

    pub fn refine(&mut self, fines: &[(usize, Fine)]) {
        let level = self.slice.level;
        for &(index, fine) in fines {
            let (view, track) = (self.slice.members[index].view, &mut self.tracks[index]);
            let corner = level.corner(view.body, view.cell);
            (0..2).for_each(|axis| track.at[axis] = corner[axis] + fine.within()[axis] * level.metres());
            track.facing = Some(fine.facing());
            if let Some(earlier) = track.earlier_way {
                track.bend = [0, 1].map(|axis| BEND * (track.way()[axis] - earlier[axis]));
            }
        }
        self.fines = fines.to_vec();
    }

    pub fn at(&self, tick: f64) -> impl Iterator<Item = Figure> {
        let (earlier, leavers) = &self.leavers;
        (self.members().filter_map(move |(view, track)| track.figure(view, self.tick(), tick)))
            .chain(leavers.iter().filter_map(move |(view, track)| track.figure(*view, *earlier, tick)))
    }
}

fn passage_of(passages: &[Passage], view: FarView) -> Option<Passage> {
    passages.binary_search_by_key(&view.body, |it| it.body).ok().map(|nth| passages[nth])
}

impl Track {
    fn way(&self) -> [f32; 2] {
        [0, 1].map(|axis| self.at[axis] - self.from[axis])
    }

    /// It came as a speck, at most a third of a period before it was first seen.
    fn arrive(&mut self, passage: Passage) {
        self.go_along(passage);
        (self.stay[0], self.earlier_size) = (-((passage.ticks() + SAMPLE_EVERY) as i8), Size::SPECK);
    }

    /// It goes to where it was last seen, and on for a third of a period. Without a `passage` it goes on as it was going, for all of it.
    fn leaving(mut self, passage: Option<Passage>) -> Track {
        passage.into_iter().for_each(|passage| self.go_along(passage));
        Track { stay: [0, passage.map_or(SLICES, |it| it.ticks() + SAMPLE_EVERY) as i8], ..self }
    }

    fn go_along(&mut self, passage: Passage) {
        if passage.thirds > 0 {
            let [east, north] = passage.metres().map(|it| it * 3.0 / f32::from(passage.thirds));
            (self.from, self.walks) = ([self.at[0] - east, self.at[1] - north, self.at[2]], true);
        }
    }

    fn figure(&self, view: FarView, shown: Tick, tick: f64) -> Option<Figure> {
        let ticks = (tick - shown.0 as f64) as f32;
        if !(self.stay[0]..self.stay[1]).contains(&(ticks.floor().min(SLICES as f32) as i8)) {
            return None;
        }
        let periods = (ticks / SLICES as f32).clamp(-3.0, MOST_GUESSED);
        let periods = if self.walks { periods } else { periods.clamp(-1.0, 0.0) };
        let mut metres = [0, 1, 2].map(|axis| self.at[axis] + (self.at[axis] - self.from[axis]) * periods);
        if (-1.0..0.0).contains(&periods) {
            (0..2).for_each(|axis| metres[axis] += self.bend[axis] * periods * (1.0 + periods));
        }
        // Its jump or emote began in the third of the period that its onset names.
        let since_onset = ticks + SLICES as f32 - f32::from(view.onset) * SAMPLE_EVERY as f32;
        let mut pose = if since_onset >= 0.0 { view.pose } else { self.earlier_pose } & !(AIRBORNE | SURFING);
        // A surfer lies for the upper three quarters of the way up or down.
        pose |= if periods > -0.75 { view.pose & SURFING } else { 0 };
        pose |= if periods < -0.25 { self.earlier_pose & SURFING } else { 0 };
        let jumps_on = view.pose & self.earlier_pose & AIRBORNE != 0;
        let jump =
            if jumps_on { (tick % f64::from(JUMP_TICKS + 1.0)) as f32 } else { since_onset } / JUMP_TICKS;
        if view.pose & AIRBORNE != 0 && (0.0..1.0).contains(&jump) {
            pose |= AIRBORNE;
            metres[2] += if pose & 1 == 0 { 4.0 * JUMP_METRES * jump * (1.0 - jump) } else { 0.0 };
        }
        let size = if ticks < 0.0 { self.size.min(self.earlier_size) } else { self.size };
        Some(Figure { body: view.body, metres, facing: self.facing, pose, size, shown })
    }
}
