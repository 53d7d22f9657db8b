//! Puts pieces together, and decodes those whose base it holds.

use std::collections::BTreeMap;

use quayside_wire::{
    Bend, CrowdPacket, FarView, Fine, Fragment, Held, Holdings, PieceKind, SLICES, Slice, Undecodable,
};
use quayside_world::Tick;

/// No gate sends any of a piece that is older.
const KEPT_TICKS: u64 = 255;
/// Of all unfinished pieces: many times what a sound gate leaves.
const MOST_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug)]
pub enum Decoded<'a> {
    Slice(&'a Slice),
    /// For members of a slice that was told of before, by their index.
    Fine(&'a Slice, &'a [(usize, Fine)]),
    /// The same, for each member.
    Bends(&'a Slice, &'a [Bend]),
}

#[derive(Debug, Default)]
struct Partial {
    bytes: Vec<u8>,
    is_filled: Vec<bool>,
    has_end: bool,
}

impl Partial {
    fn add(&mut self, fragment: Fragment) {
        let span = usize::from(fragment.offset)..usize::from(fragment.offset) + fragment.bytes.len();
        // Two gates may have coded a tick differently, and the last word counts.
        let length = if fragment.is_last { span.end } else { span.end.max(self.bytes.len()) };
        self.bytes.resize(length, 0);
        self.is_filled.resize(length, false);
        self.bytes[span.clone()].copy_from_slice(fragment.bytes);
        self.is_filled[span].fill(true);
        self.has_end |= fragment.is_last;
    }

    fn whole(&self) -> Option<&[u8]> {
        (self.has_end && !self.is_filled.contains(&false)).then_some(&self.bytes)
    }
}

#[derive(Debug, Default)]
pub struct CrowdDecoder {
    slices: [Option<Slice>; SLICES as usize],
    /// By slice: what a gate can go on from. None once a delta from it has failed, so that it needs a key.
    sound: [Option<Held>; SLICES as usize],
    /// By slice, and then by tick.
    partials: BTreeMap<(usize, Tick, PieceKind), Partial>,
    newest: Tick,
}

impl CrowdDecoder {
    /// Packets may be lost, doubled, overtaken or damaged. Nothing that is held changes unless its checksum is right.
    pub fn receive(&mut self, packet: CrowdPacket, mut tell: impl FnMut(Decoded)) {
        self.newest = packet.newest;
        for fragment in packet.fragments() {
            let index = FarView::slice_of_tick(fragment.tick);
            self.partials.entry((index, fragment.tick, fragment.kind)).or_default().add(fragment);
            self.advance(index, &mut tell);
        }
        self.partials.retain(|&(_, tick, _), _| tick.0.abs_diff(packet.newest.0) <= KEPT_TICKS);
        if self.partials.values().map(|partial| partial.bytes.len()).sum::<usize>() > MOST_BYTES {
            self.partials.clear();
        }
    }

    pub fn holdings(&self) -> Holdings {
        let held = self.sound.iter().flatten().copied();
        Holdings::of(held.clone().map(|it| it.tick).fold(self.newest, Tick::max), held)
    }

    /// Uses all the whole pieces of one slice that it can, oldest first.
    fn advance(&mut self, index: usize, tell: &mut impl FnMut(Decoded)) {
        let (held, sound) = (&mut self.slices[index], &mut self.sound[index]);
        let is_done = |&(_, tick, kind): &_, partial: &mut Partial| {
            let last = held.as_ref().map(|held| held.tick);
            let Some(piece) = partial.whole() else { return Some(tick) <= last };
            if kind >= PieceKind::Fine {
                held.iter()
                    .filter(|held| held.tick == tick)
                    .for_each(|held| tell_detail(held, kind, piece, tell));
                return Some(tick) <= last;
            }
            if Some(tick) <= last {
                return true;
            }
            match Slice::decode(tick, piece, held.as_ref()) {
                Ok(slice) => {
                    let before = sound.or(last.map(Held::in_full));
                    *sound = Some(Held::after(before, &slice, piece));
                    tell(Decoded::Slice(held.insert(slice)));
                }
                Err(Undecodable::LacksBase) => return false,
                Err(Undecodable::Damaged) => *sound = None,
            }
            true
        };
        let all = (index, Tick(0), PieceKind::Key)..(index + 1, Tick(0), PieceKind::Key);
        self.partials.extract_if(all, is_done).for_each(drop);
    }
}

fn tell_detail(slice: &Slice, kind: PieceKind, piece: &[u8], tell: &mut impl FnMut(Decoded)) {
    if kind == PieceKind::Bends {
        Bend::decode(piece, slice).into_iter().for_each(|bends| tell(Decoded::Bends(slice, &bends)));
    } else if let Some(fines) =
        Fragment::read_fine(piece, slice).and_then(|(disc, bytes)| disc.decode(slice, bytes))
    {
        tell(Decoded::Fine(slice, &Vec::from_iter(fines)));
    }
}
