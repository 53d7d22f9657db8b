//! A viewer who knows the truth. The process tests and the example use it too.

use std::collections::BTreeMap;

use quayside_wire::broadcast::{Aliases, Clip};
use quayside_wire::{Fine, SLICES, Slice, View};
use quayside_world::{Body, BodyId, Tick};

#[derive(Default)]
pub struct Screen {
    /// Each with its fine bytes.
    showings: BTreeMap<Tick, (Slice, Vec<u8>)>,
}

impl Screen {
    pub fn play(&mut self, file: &[u8]) -> Clip {
        let clip = Clip::decode(file).unwrap();
        for showing in &clip.showings {
            let held = self.showings.get(&(showing.tick - SLICES)).map(|(slice, _)| slice);
            let slice = Slice::decode(showing.tick, &showing.piece, held).unwrap();
            assert_eq!(slice.members.len(), showing.fine.len());
            self.showings.insert(showing.tick, (slice, showing.fine.clone()));
        }
        clip
    }

    /// How many metres each is drawn from where it is, on a line between two showings. The tick's own must have exactly its slice.
    pub fn errors(&self, tick: Tick, bodies: &[Body], aliases: &Aliases) -> Vec<f32> {
        let since_shown = |alias: BodyId| (tick.0 + SLICES - u64::from(alias.0) % SLICES) % SLICES;
        let mut slice =
            Vec::from_iter(bodies.iter().map(|it| aliases.of(it.id)).filter(|&it| since_shown(it) == 0));
        slice.sort();
        assert_eq!(Vec::from_iter(self.showings[&tick].0.members.iter().map(|it| it.view.body)), slice);
        let error = |body: &Body| {
            let (alias, truth) = (aliases.of(body.id), View::of(body).metres());
            let (shown, share) = (tick - since_shown(alias), since_shown(alias) as f32 / SLICES as f32);
            let (from, to) = (self.place(shown, alias)?, self.place(shown + SLICES, alias)?);
            let [east, north] = [0, 1].map(|axis| from[axis] + share * (to[axis] - from[axis]) - truth[axis]);
            Some(east.hypot(north))
        };
        bodies.iter().filter_map(error).collect()
    }

    fn place(&self, tick: Tick, alias: BodyId) -> Option<[f32; 2]> {
        let (slice, fine) = self.showings.get(&tick)?;
        let nth = slice.members.binary_search_by_key(&alias, |it| it.view.body).ok()?;
        let corner = slice.level.corner(alias, slice.members[nth].view.cell);
        Some([0, 1].map(|axis| corner[axis] + Fine(fine[nth]).within()[axis] * slice.level.metres()))
    }
}
