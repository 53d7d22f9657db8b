//! How each plain value is written. Integers are little-endian, and nothing is padded.

use std::sync::Arc;

use quayside_world::{Body, BodyId, Digest, InputNumber, Intent, Place, Tick};

use crate::{PlayerId, Schedule, Time};

/// Bytes that are not what the protocol allows there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub &'static str);

const CUT_SHORT: Malformed = Malformed("it ends in the middle of a field");

/// The bytes that have not been read yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn get<F: Field>(&mut self) -> Result<F, Malformed> {
        F::get(self)
    }

    #[inline]
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(CUT_SHORT)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (first, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(*first)
    }

    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    pub fn text(&mut self) -> Result<&'a str, Malformed> {
        str::from_utf8(self.rest()).map_err(|_| Malformed("its text is not UTF-8"))
    }

    /// Items up to the end of the message.
    pub fn list<F: Field>(&mut self, most: usize) -> Result<Vec<F>, Malformed> {
        let items: Vec<F> =
            std::iter::from_fn(|| (!self.0.is_empty()).then(|| self.get())).collect::<Result<_, _>>()?;
        if items.len() <= most { Ok(items) } else { Err(Malformed("its list is too long")) }
    }

    /// Gives `value` back if nothing is left.
    pub fn end<T>(self, value: T) -> Result<T, Malformed> {
        if self.0.is_empty() { Ok(value) } else { Err(Malformed("it has bytes after its last field")) }
    }
}

pub(crate) trait Field: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn get(from: &mut Reader) -> Result<Self, Malformed>;
}

macro_rules! integers {
    ($($int:ty),*) => {$(
        impl Field for $int {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_le_bytes());
            }

            #[inline]
            fn get(from: &mut Reader) -> Result<Self, Malformed> {
                from.array().map(<$int>::from_le_bytes)
            }
        }
    )*};
}
integers!(u8, i8, u16, u32, i32, u64);

/// Writes a struct as its fields, in the order given.
macro_rules! fields {
    ($($name:ident { $($field:tt),* })*) => {$(
        impl $crate::bytes::Field for $name {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::bytes::Field::put(&self.$field, out);)*
            }

            #[inline]
            fn get(from: &mut $crate::bytes::Reader) -> Result<Self, $crate::Malformed> {
                Ok($name { $($field: from.get()?),* })
            }
        }
    )*};
}
pub(crate) use fields;

/// Writes a plain enum as one byte.
macro_rules! codes {
    ($name:ident { $($variant:ident = $code:literal),* }) => {
        impl $name {
            /// The byte that stands for it on the wire.
            pub fn code(self) -> u8 {
                match self { $($name::$variant => $code),* }
            }

            pub fn from_code(code: u8) -> Option<$name> {
                match code { $($code => Some($name::$variant),)* _ => None }
            }
        }

        impl $crate::bytes::Field for $name {
            fn put(&self, out: &mut Vec<u8>) {
                out.push(self.code());
            }

            fn get(from: &mut $crate::bytes::Reader) -> Result<Self, $crate::Malformed> {
                $name::from_code(from.get()?).ok_or($crate::Malformed("it has an unknown reason"))
            }
        }
    };
}
pub(crate) use codes;

fields! {
    Tick { 0 }
    Time { 0 }
    BodyId { 0 }
    PlayerId { 0 }
    InputNumber { 0 }
    Digest { 0 }
    Place { x, y }
    Schedule { tick, starts }
    Intent { heading, facing, pace, deeds }
}

impl Field for Body {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(bytemuck::bytes_of(self));
    }

    fn get(from: &mut Reader) -> Result<Body, Malformed> {
        from.bytes(size_of::<Body>()).map(bytemuck::pod_read_unaligned)
    }
}

/// No body has the number 0.
impl Field for Option<BodyId> {
    fn put(&self, out: &mut Vec<u8>) {
        self.unwrap_or_default().put(out);
    }

    fn get(from: &mut Reader) -> Result<Option<BodyId>, Malformed> {
        Ok(Some(from.get()?).filter(|&body| body != BodyId(0)))
    }
}

/// Text with its length in front.
impl Field for Arc<str> {
    fn put(&self, out: &mut Vec<u8>) {
        u16::try_from(self.len()).expect("a message is under 64 KiB").put(out);
        out.extend_from_slice(self.as_bytes());
    }

    fn get(from: &mut Reader) -> Result<Arc<str>, Malformed> {
        let length = from.get::<u16>()?;
        Reader(from.bytes(length.into())?).text().map(Arc::from)
    }
}

impl<A: Field, B: Field> Field for (A, B) {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn get(from: &mut Reader) -> Result<(A, B), Malformed> {
        Ok((from.get()?, from.get()?))
    }
}

/// A signed difference that is usually small: a [`Count`] of its zigzag.
pub(crate) struct Step(pub i64);

impl Field for Step {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        Count(((self.0 << 1) ^ (self.0 >> 63)) as u64).put(out);
    }

    #[inline]
    fn get(from: &mut Reader) -> Result<Step, Malformed> {
        from.get().map(|Count(zigzag)| Step((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))
    }
}

/// A number that is usually small: seven bits to a byte, low bits first.
pub(crate) struct Count(pub u64);

impl Field for Count {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        let mut rest = self.0;
        while rest >= 0x80 {
            out.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.push(rest as u8);
    }

    #[inline]
    fn get(from: &mut Reader) -> Result<Count, Malformed> {
        let mut count = 0;
        for shift in (0..64).step_by(7) {
            let byte: u8 = from.get()?;
            count |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(Count(count));
            }
        }
        Err(Malformed("a step is longer than ten bytes"))
    }
}
