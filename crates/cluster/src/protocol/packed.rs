//! Long runs of plain values, which cross the network as one copy and not field by field.

use std::fmt;
use std::marker::PhantomData;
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
        deserializer.deserialize_bytes(Memory(PhantomData))
    }
}

struct Memory<T>(PhantomData<T>);

impl<T: Pod> de::Visitor<'_> for Memory<T> {
    type Value = Packed<T>;

    /// The shapes of stored types take the size from here.
    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "values of {} bytes each", size_of::<T>())
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Packed<T>, E> {
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return Err(de::Error::custom("packed values end in the middle of one"));
        }
        Ok(bytemuck::pod_collect_to_vec(bytes).into())
    }
}

/// For `#[serde(with)]`: values that are much like each other cross the network as differences from the one before.
pub mod compressed {
    use super::*;
    use crate::protocol::planes::{self, corrected, difference};

    pub fn serialize<T: Pod, S: Serializer>(values: &Packed<T>, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut differences, mut code) = (Vec::with_capacity(values.len()), Vec::new());
        differences.extend(values.first());
        differences.extend(values.windows(2).map(|pair| difference(pair[1], &pair[0])));
        planes::write(&differences, &mut code);
        // Sparse planes would read as well with a count that is a few out.
        code.push(values.len() as u8);
        serializer.serialize_bytes(&code)
    }

    pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(deserializer: D) -> Result<Packed<T>, D::Error> {
        let code = &mut <&[u8]>::deserialize(deserializer)?;
        let mut values: Vec<T> = planes::read(code)
            .filter(|values| **code == [values.len() as u8])
            .ok_or_else(|| de::Error::custom("compressed values are garbled"))?;
        for at in 1..values.len() {
            values[at] = corrected(&values[at - 1], values[at]);
        }
        Ok(values.into())
    }
}

/// The same, for several runs that each have a key. One that is longer than a reader takes arrives as several, with the same key.
pub mod each_compressed {
    use super::*;
    use crate::protocol::planes::MOST_VALUES;

    #[derive(Serialize, Deserialize)]
    #[serde(bound = "T: Pod")]
    struct Run<T>(#[serde(with = "compressed")] Packed<T>);

    pub fn serialize<K: Serialize, T: Pod, S: Serializer>(
        runs: &[(K, Packed<T>)],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut pieces = Vec::with_capacity(runs.len());
        for (key, values) in runs {
            if values.len() <= MOST_VALUES {
                pieces.push((key, Run(values.clone())));
            } else {
                pieces.extend(values.chunks(MOST_VALUES).map(|piece| (key, Run(piece.to_vec().into()))));
            }
        }
        pieces.serialize(serializer)
    }

    pub fn deserialize<'de, K: Deserialize<'de>, T: Pod, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<(K, Packed<T>)>, D::Error> {
        let runs = Vec::<(K, Run<T>)>::deserialize(deserializer)?;
        Ok(runs.into_iter().map(|(key, Run(values))| (key, values)).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Wrapped(#[serde(with = "compressed")] Packed<[u16; 3]>);

    #[test]
    fn a_tick_with_more_inputs_than_a_run_may_have_arrives_whole() {
        use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};

        use crate::protocol::message::Inputs;

        let input =
            |nth| Input { body: BodyId(nth % 3900), number: InputNumber(nth), intent: Intent::default() };
        let (tick, all) = (Tick(7), Packed::from_iter((0..1_069_121).map(input)));
        let inputs = vec![(tick, all.clone())];
        let sent = Inputs { tag: 0, index: Default::default(), sealed: tick, inputs, leader: None };
        let read: Inputs = postcard::from_bytes(&postcard::to_allocvec(&sent).unwrap()).unwrap();
        assert!(read.inputs.iter().all(|run| run.0 == tick));
        assert!(read.inputs.iter().flat_map(|run| &*run.1).eq(&*all));
    }

    proptest! {
        #[test]
        fn a_wrong_count_of_compressed_values_is_refused(values: Vec<[u16; 3]>, are_alike: bool, wrong in 0..128u8) {
            let values = if are_alike { vec![[7; 3]; values.len()] } else { values };
            let bytes = postcard::to_allocvec(&Wrapped(values.into())).unwrap();
            let mut code: Vec<u8> = postcard::from_bytes(&bytes).unwrap();
            prop_assume!(std::mem::replace(&mut code[0], wrong) != wrong);
            prop_assert!(postcard::from_bytes::<Wrapped>(&postcard::to_allocvec(&code).unwrap()).is_err());
        }

        #[test]
        fn compressed_values_come_back_whole_and_too_few_bytes_are_refused(values: Vec<[u16; 3]>, short in 1..128u8) {
            let wrapped = Wrapped(values.into());
            let bytes = postcard::to_allocvec(&wrapped).unwrap();
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok(wrapped));
            let code: &[u8] = postcard::from_bytes(&bytes).unwrap();
            let cut = postcard::to_allocvec(&code[..code.len().saturating_sub(short.into())]).unwrap();
            prop_assert!(postcard::from_bytes::<Wrapped>(&cut).is_err());
        }
    }
}
