//! What a player sees. A frame stands alone: it needs no other message to be read.

use quayside_world::{Digest, InputNumber, Tick};

use crate::bytes::{Field, Reader, fields};
use crate::down::FRAME;
use crate::{HEADER_BYTES, Malformed, Record, Seat, View, packet};

/// How many of a player's nearest neighbours are shown in every tick, provisional and final.
pub const NEAREST: usize = 30;
/// How many more are shown at least once in every [`FAR_EVERY`] provisional ticks.
pub const FARTHER: usize = 200;
pub const FAR_EVERY: usize = 6;

const OWN: u8 = 1;
const OTHERS: u8 = 2;
const FINAL: u8 = 3;
const GRID: u8 = 4;

/// A frame whose bytes have been checked. Its views are decoded only when they are asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a>(&'a [u8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section<'a> {
    Scene(Scene<'a>),
    Grid(Grid<'a>),
}

/// Some bodies as they are in one tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scene<'a> {
    pub tick: Tick,
    pub tier: Tier,
    anchor: [u32; 2],
    width: usize,
    records: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Provisional. The player's own body comes first, and has had its inputs up to `last_input`. The rest
    /// are its nearest.
    Own { last_input: InputNumber },
    /// Provisional: some of the farther bodies, or near ones whose latest tick is not the player's own.
    Others,
    /// The player's own body, first, and its nearest, in a tick that has been announced.
    Final { digest: Digest },
}

/// A run of the cells of the coarse grid, which count east and then north from the venue's origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid<'a> {
    pub shape: GridShape,
    pub first: u16,
    cells: &'a [u8],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GridShape {
    pub cell_metres: u16,
    pub columns: u16,
    pub rows: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell {
    /// Saturates.
    pub bodies: u16,
    /// Their mean velocity, in 16ths of a metre a second.
    pub east: i8,
    pub north: i8,
}

fields! {
    GridShape { cell_metres, columns, rows }
    Cell { bodies, east, north }
}

impl Cell {
    pub const FLOW_PER_METRE_A_SECOND: f32 = 16.0;
    const BYTES: usize = 4;
}

impl GridShape {
    pub fn cells(self) -> usize {
        usize::from(self.columns) * usize::from(self.rows)
    }
}

impl<'a> Frame<'a> {
    #[inline]
    pub(crate) fn read(contents: &'a [u8]) -> Result<Frame<'a>, Malformed> {
        let mut from = Reader(contents);
        let anchor = anchor(&mut from)?;
        while !from.0.is_empty() {
            section(&mut from, anchor)?;
        }
        Ok(Frame(contents))
    }

    pub(crate) fn contents(self) -> &'a [u8] {
        self.0
    }

    pub fn sections(self) -> impl Iterator<Item = Section<'a>> {
        let mut from = Reader(self.0);
        let anchor = anchor(&mut from).expect("the frame was checked");
        std::iter::from_fn(move || section(&mut from, anchor).ok())
    }

    pub fn scenes(self) -> impl Iterator<Item = Scene<'a>> {
        self.sections().filter_map(|section| match section {
            Section::Scene(scene) => Some(scene),
            Section::Grid(_) => None,
        })
    }
}

#[inline]
fn anchor(from: &mut Reader) -> Result<[u32; 2], Malformed> {
    let [x0, x1, x2, y0, y1, y2] = from.array()?;
    Ok([u32::from_le_bytes([x0, x1, x2, 0]), u32::from_le_bytes([y0, y1, y2, 0])])
}

#[inline]
fn section<'a>(from: &mut Reader<'a>, anchor: [u32; 2]) -> Result<Section<'a>, Malformed> {
    let tier = match from.get()? {
        OWN => Tier::Own { last_input: from.get()? },
        OTHERS => Tier::Others,
        FINAL => Tier::Final { digest: from.get()? },
        GRID => {
            let (shape, first, count) = (from.get()?, from.get()?, from.get::<u8>()?);
            let cells = from.bytes(usize::from(count) * Cell::BYTES)?;
            return Ok(Section::Grid(Grid { shape, first, cells }));
        }
        _ => return Err(Malformed("a frame has an unknown section")),
    };
    let tick = from.get()?;
    let [width, count] = from.array()?.map(usize::from);
    if !matches!(width, 9 | 10 | 11 | Record::WHOLE) {
        return Err(Malformed("a scene's records have an unknown width"));
    }
    Ok(Section::Scene(Scene { tick, tier, anchor, width, records: from.bytes(width * count)? }))
}

impl<'a> Scene<'a> {
    pub fn is_final(&self) -> bool {
        matches!(self.tier, Tier::Final { .. })
    }

    pub fn views(&self) -> impl ExactSizeIterator<Item = View> + Clone + use<'a> {
        let anchor = self.anchor;
        self.records.chunks_exact(self.width).map(move |record| Record::read(record, anchor))
    }

    /// The same views, more quickly: the usual width has a loop of its own.
    #[inline]
    pub fn for_each_view(&self, visit: impl FnMut(View)) {
        if self.width == Record::NARROW {
            let (records, _) = self.records.as_chunks::<{ Record::NARROW }>();
            records.iter().map(|record| Record::read(record, self.anchor)).for_each(visit);
        } else {
            self.views().for_each(visit);
        }
    }
}

impl<'a> Grid<'a> {
    pub fn cells(&self) -> impl ExactSizeIterator<Item = Cell> + use<'a> {
        self.cells.chunks_exact(Cell::BYTES).map(|cell| Reader(cell).get().expect("a whole cell"))
    }
}

/// Appends one frame to a packet. The frame is complete when this is dropped.
#[derive(Debug)]
pub struct FrameWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
}

impl<'a> FrameWriter<'a> {
    /// The size of a frame with nothing in it.
    pub const EMPTY_BYTES: usize = HEADER_BYTES + 6;

    /// `anchor` is any place near the player, in a view's steps.
    #[inline]
    pub fn new(seat: Seat, anchor: [u32; 2], out: &'a mut Vec<u8>) -> FrameWriter<'a> {
        let start = packet::begin(FRAME, seat, out);
        let [[x0, x1, x2, _], [y0, y1, y2, _]] = anchor.map(u32::to_le_bytes);
        out.extend_from_slice(&[x0, x1, x2, y0, y1, y2]);
        FrameWriter { out, start }
    }

    pub fn scene_bytes(tier: Tier, width: usize, count: usize) -> usize {
        let head = match tier {
            Tier::Own { .. } => 15,
            Tier::Others => 11,
            Tier::Final { .. } => 19,
        };
        head + width * count
    }

    pub fn grid_bytes(count: usize) -> usize {
        10 + Cell::BYTES * count
    }

    /// `width` is from [`Record::width`]. There may be 255 records at most.
    #[inline]
    pub fn scene(&mut self, tick: Tick, tier: Tier, width: usize, records: &[Record]) {
        let out = &mut *self.out;
        match tier {
            Tier::Own { last_input } => {
                OWN.put(out);
                last_input.put(out);
            }
            Tier::Others => OTHERS.put(out),
            Tier::Final { digest } => {
                FINAL.put(out);
                digest.put(out);
            }
        }
        tick.put(out);
        out.extend_from_slice(&[width as u8, u8::try_from(records.len()).expect("255 records at most")]);

        // Each record is copied whole, in one move, and the next one overwrites what is not wanted of it.
        let (start, length) = (out.len(), width * records.len());
        out.resize(start + length + size_of::<Record>(), 0);
        let room = &mut out[start..];
        for (index, record) in records.iter().enumerate() {
            room[index * width..][..size_of::<Record>()].copy_from_slice(&record.0);
        }
        out.truncate(start + length);
    }

    /// There may be 255 cells at most.
    #[inline]
    pub fn grid(&mut self, shape: GridShape, first: u16, cells: &[Cell]) {
        GRID.put(self.out);
        shape.put(self.out);
        first.put(self.out);
        u8::try_from(cells.len()).expect("255 cells at most").put(self.out);
        self.out.extend(cells.iter().flat_map(|cell| {
            let [low, high] = cell.bodies.to_le_bytes();
            [low, high, cell.east as u8, cell.north as u8]
        }));
    }
}

impl Drop for FrameWriter<'_> {
    #[inline]
    fn drop(&mut self) {
        packet::finish(self.start, self.out);
    }
}
