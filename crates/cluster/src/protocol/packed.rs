//! Long runs of plain values, which cross the network as one copy and not field by field.

use std::ops::Deref;
use std::sync::Arc;

use bytemuck::Pod;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const _: () = assert!(cfg!(target_endian = "little"), "packed values are sent as they lie in memory");

/// Shared and immutable, so sending one to many costs no more memory than sending it to one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packed<T>(Arc<Vec<T>>);

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> Deref for Packed<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T> From<Vec<T>> for Packed<T> {
    fn from(values: Vec<T>) -> Self {
        Packed(Arc::new(values))
    }
}

impl<T> FromIterator<T> for Packed<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        Vec::from_iter(values).into()
    }
}

impl<T: Pod> Serialize for Packed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytemuck::cast_slice(self))
    }
}

impl<'de, T: Pod> Deserialize<'de> for Packed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return Err(de::Error::custom("packed values end in the middle of one"));
        }
        Ok(bytemuck::pod_collect_to_vec(bytes).into())
    }
}

/// For `#[serde(with)]`: values that are much like each other cross the network compressed. All their first bytes go
/// together, then all their second bytes, and so on, as like bytes side by side compress well.
pub mod compressed {
    use std::cell::RefCell;

    use zstd::bulk::{Compressor, Decompressor};

    use super::*;

    /// Bounds what a damaged or hostile message can make a part allocate.
    const MOST_VALUES: usize = 1 << 20;

    thread_local! {
        static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("1 is a level").into();
        static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    }

    pub fn serialize<T: Pod, S: Serializer>(values: &Packed<T>, serializer: S) -> Result<S::Ok, S::Error> {
        let planes = transposed(bytemuck::cast_slice(values), size_of::<T>());
        let bytes = match planes.is_empty() {
            true => Vec::new(),
            false => {
                COMPRESSOR.with_borrow_mut(|it| it.compress(&planes)).map_err(serde::ser::Error::custom)?
            }
        };
        (values.len(), Packed::from(bytes)).serialize(serializer)
    }

    pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(deserializer: D) -> Result<Packed<T>, D::Error> {
        let (count, bytes) = <(usize, &[u8])>::deserialize(deserializer)?;
        if count == 0 {
            return Ok(Packed::default());
        }
        let length = count.min(MOST_VALUES) * size_of::<T>();
        let planes =
            DECOMPRESSOR.with_borrow_mut(|it| it.decompress(bytes, length)).map_err(de::Error::custom)?;
        if count > MOST_VALUES || planes.len() != length {
            return Err(de::Error::custom("compressed values are not as many as they say"));
        }
        Ok(bytemuck::pod_collect_to_vec(&transposed(&planes, count)).into())
    }

    fn transposed(rows: &[u8], width: usize) -> Vec<u8> {
        let mut columns = Vec::with_capacity(rows.len());
        (0..width).for_each(|column| columns.extend(rows.chunks_exact(width).map(|row| row[column])));
        columns
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Wrapped(#[serde(with = "compressed")] Packed<[u16; 3]>);

    proptest! {
        #[test]
        fn compressed_values_come_back_whole_and_a_wrong_count_is_refused(values: Vec<[u16; 3]>, wrong in 1..128u8) {
            let wrapped = Wrapped(values.into());
            let mut bytes = postcard::to_allocvec(&wrapped).unwrap();
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok(wrapped));
            prop_assume!(std::mem::replace(&mut bytes[0], wrong) != wrong);
            prop_assert!(postcard::from_bytes::<Wrapped>(&bytes).is_err());
        }
    }
}
