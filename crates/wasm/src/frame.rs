//! Frames, as `web/client/src/frame.ts` describes them.

use quayside_wire::{Frame, Grid, Scene, Section, Size, Tier, View};

use crate::js::{Js, ToJs, object};

impl ToJs for Frame<'_> {
    fn to_js(&self) -> Js {
        Js::list(self.sections().map(|section| match section {
            Section::Scene(scene) => scene.to_js(),
            Section::Grid(grid) => grid.to_js(),
        }))
    }
}

impl ToJs for Scene {
    fn to_js(&self) -> Js {
        let head = match self.tier {
            Tier::Own { last_input } => object! { section: Js::word("Own"), lastInput: last_input },
            Tier::Others => object! { section: Js::word("Others") },
            Tier::Farther => object! { section: Js::word("Farther") },
            Tier::Final { digest } => object! { section: Js::word("Final"), digest: digest },
        };
        let views = Vec::from_iter(self.views().zip(self.sizes()).map(|(view, size)| numbers_of(view, size)));
        object! { head; tick: self.tick, views: Js::views(&views) }
    }
}

impl ToJs for Grid<'_> {
    fn to_js(&self) -> Js {
        let cells = self.cells().map(|it| object! { bodies: it.bodies, east: it.east, north: it.north });
        object! {
            section: Js::word("Grid"),
            cellMetres: self.shape.cell_metres,
            columns: self.shape.columns,
            rows: self.shape.rows,
            first: self.first,
            cells: Js::list(cells),
        }
    }
}

/// For [`Js::views`].
pub fn numbers_of(View { body, x, y, z, facing, pose }: View, size: Size) -> [u32; 7] {
    [body.0, x, y, z.into(), facing.into(), pose.into(), size.eighths().into()]
}
