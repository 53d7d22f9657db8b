//! Fields that the logs have gained since their second format.
//!
//! Postcard writes no names, so a reader must know which fields are there. Mark a new one with
//! `#[serde(with = "crate::protocol::added")]`. While a log of the second format is read, it then takes no bytes and has
//! its default value, which must make an entry mean what it meant when it was written.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local!(static IS_LEFT_OUT: Cell<bool> = const { Cell::new(false) });

/// Whatever `read` decodes or encodes on this thread is in the second format.
pub fn left_out<T>(read: impl FnOnce() -> T) -> T {
    let before = IS_LEFT_OUT.replace(true);
    let result = read();
    IS_LEFT_OUT.set(before);
    result
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    if IS_LEFT_OUT.get() { serializer.serialize_unit() } else { value.serialize(serializer) }
}

pub fn deserialize<'a, T: Default + Deserialize<'a>, D: Deserializer<'a>>(from: D) -> Result<T, D::Error> {
    if IS_LEFT_OUT.get() { Ok(T::default()) } else { T::deserialize(from) }
}

/// For a field of a type that is in history, and so keeps its shape: whatever has been added to it is not stored there.
pub mod never {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        left_out(|| value.serialize(serializer))
    }

    pub fn deserialize<'a, T: Deserialize<'a>, D: Deserializer<'a>>(from: D) -> Result<T, D::Error> {
        left_out(|| T::deserialize(from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown(u8, #[serde(with = "super")] Option<u8>, u8);

    #[test]
    fn a_new_field_takes_no_bytes_in_the_second_format_alone() {
        let bytes = || postcard::to_stdvec(&Grown(1, Some(2), 3)).unwrap();
        assert_eq!(left_out(bytes), [1, 3]);
        assert_eq!(left_out(|| postcard::from_bytes(&[1, 3])), Ok(Grown(1, None, 3)));
        assert_eq!(postcard::from_bytes(&bytes()), Ok(Grown(1, Some(2), 3)));
    }
}
