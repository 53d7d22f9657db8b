//! Final state as CSV: metres, with `z` of a body's lowest point.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::num::NonZero;
use std::path::Path;

use quayside_world::{Body, World, metres};

const HEADER: &str = "tick,body,x,y,z,surfing";

pub struct Export {
    file: File,
    every: NonZero<u64>,
}

/// The rows of one leg of a replay. They wait in a temporary file until the legs before it are done.
pub(super) struct Rows {
    file: BufWriter<File>,
    every: NonZero<u64>,
}

impl Export {
    /// Of the ticks whose numbers are multiples of `every`.
    pub fn create(path: &Path, every: NonZero<u64>) -> io::Result<Export> {
        let mut file = File::create(path)?;
        writeln!(file, "{HEADER}")?;
        Ok(Export { file, every })
    }

    pub(super) fn rows(&self) -> io::Result<Rows> {
        Ok(Rows { file: BufWriter::new(tempfile::tempfile()?), every: self.every })
    }

    pub(super) fn append(&mut self, mut rows: File) -> io::Result<()> {
        rows.rewind()?;
        io::copy(&mut rows, &mut self.file).map(drop)
    }
}

impl Rows {
    pub fn add(&mut self, world: &World) -> io::Result<()> {
        let tick = world.tick().0;
        for body in world.bodies().iter().take_while(|_| tick % self.every == 0) {
            let [x, y, z] = [body.place().x, body.place().y, body.elevation()].map(metres);
            let surfing = u8::from(body.pose() & Body::SURFING != 0);
            writeln!(self.file, "{tick},{},{x:.4},{y:.4},{z:.4},{surfing}", body.id.0)?;
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<File> {
        self.file.into_inner().map_err(io::IntoInnerError::into_error)
    }
}
