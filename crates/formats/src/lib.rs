//! The versions of what is stored, and how older ones are read.
//!
//! Everything binary on a disk or in a store is a [`Record`]: the number of its [`Format`], and then postcard, which
//! writes no names. So the types of each format are frozen in `shapes/`, with every field and variant. An older record
//! is decoded by those into a tree, [`changes`] edits the tree where a type has changed, and today's type is filled from
//! it by name. CONTRIBUTING.md says how to change a stored type.

pub mod changes;
pub mod pin;
mod shape;
mod tree;

use std::fmt;
use std::marker::PhantomData;
use std::sync::LazyLock;

use ciborium::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::changes::CHANGES;
use crate::shape::Shapes;
use crate::tree::Frozen;

/// Those that have shapes. The first has types of its own in `quayside-store`, and no release had 3 or 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// Of release e83258b.
    Second = 2,
    /// Of release d39c311a.
    Fifth = 5,
    /// Of release e473556d.
    Sixth = 6,
    /// Of release af424dcd.
    Seventh = 7,
    Eighth = 8,
}

impl Format {
    pub const CURRENT: Format = Format::Eighth;
    pub const ALL: [Format; 5] =
        [Format::Second, Format::Fifth, Format::Sixth, Format::Seventh, Format::Eighth];

    pub fn numbered(number: u32) -> Option<Format> {
        Format::ALL.into_iter().find(|&format| format as u32 == number)
    }

    /// Before that, only the folder or the file said which format its records had.
    fn tag(self) -> Option<u8> {
        (self >= Format::Sixth).then_some(self as u8)
    }

    fn shapes_text(self) -> &'static str {
        match self {
            Format::Second => include_str!("../shapes/2.txt"),
            Format::Fifth => include_str!("../shapes/5.txt"),
            Format::Sixth => include_str!("../shapes/6.txt"),
            Format::Seventh => include_str!("../shapes/7.txt"),
            Format::Eighth => include_str!("../shapes/8.txt"),
        }
    }

    fn frozen(self) -> &'static Frozen {
        static FROZEN: LazyLock<[(Format, Frozen); Format::ALL.len()]> = LazyLock::new(|| {
            Format::ALL.map(|format| {
                let changes = CHANGES.iter().filter(|it| it.formats.contains(&format)).collect();
                (format, Frozen { shapes: Shapes::parse(format.shapes_text()), changes })
            })
        });
        &FROZEN.iter().find(|(format, _)| *format == self).expect("all are listed").1
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        (*self as u8).fmt(f)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a record is marked as format {0}, not {1}")]
    OtherFormat(u8, Format),
    #[error("a record goes on after its end")]
    TooLong,
    #[error(transparent)]
    Bytes(#[from] postcard::Error),
    #[error("a record cannot be converted between formats: {0}")]
    Unconvertible(String),
}

impl From<ciborium::value::Error> for Error {
    fn from(ciborium::value::Error::Custom(what): ciborium::value::Error) -> Error {
        Error::Unconvertible(what)
    }
}

/// A kind of thing that is stored. Its name finds it in the shapes of every format, so it never changes.
pub struct Record<T> {
    name: &'static str,
    holds: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned> Record<T> {
    pub const fn named(name: &'static str) -> Record<T> {
        Record { name, holds: PhantomData }
    }

    pub fn write(&self, value: &T) -> Vec<u8> {
        debug_assert!(
            Format::CURRENT.frozen().shapes.0.contains_key(self.name),
            "the record {} is not pinned: list it in a `records` function, as CONTRIBUTING.md says",
            self.name
        );
        postcard::to_stdvec(&(Format::CURRENT as u8, value)).expect("plain data always encodes")
    }

    /// The very bytes that a program of that format would have written. What that format lacks is left out.
    pub fn write_as(&self, format: Format, value: &T) -> Result<Vec<u8>, Error> {
        if format == Format::CURRENT {
            return Ok(self.write(value));
        }
        let mut bytes = Vec::from_iter(format.tag());
        format.frozen().encode(self.name, Value::serialized(value)?, &mut bytes)?;
        Ok(bytes)
    }

    pub fn read(&self, bytes: &[u8]) -> Result<T, Error> {
        self.read_as(Format::CURRENT, bytes)
    }

    /// `format` is that of the folder or the file that it is in.
    pub fn read_as(&self, format: Format, mut bytes: &[u8]) -> Result<T, Error> {
        let value = self.take_as(format, &mut bytes)?;
        if bytes.is_empty() { Ok(value) } else { Err(Error::TooLong) }
    }

    /// Reads one from the front, and leaves what follows it.
    pub fn take_as(&self, format: Format, bytes: &mut &[u8]) -> Result<T, Error> {
        if let Some(wanted) = format.tag() {
            let found = tree::take(bytes)?;
            if found != wanted {
                return Err(Error::OtherFormat(found, format));
            }
        }
        match format {
            Format::CURRENT => tree::take(bytes),
            older => Ok(older.frozen().decode(self.name, bytes)?.deserialized()?),
        }
    }
}

#[cfg(test)]
mod tests;
