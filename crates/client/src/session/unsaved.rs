//! For a field that cannot be serialized. A session that has one is refused, as it would go on without it.

use serde::{Deserialize, Deserializer, Serializer, ser};

pub fn serialize<T, S: Serializer>(field: &Option<T>, to: S) -> Result<S::Ok, S::Error> {
    match field {
        None => to.serialize_unit(),
        Some(_) => Err(ser::Error::custom(format_args!("cannot save a {}", std::any::type_name::<T>()))),
    }
}

pub fn deserialize<'de, T, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    <()>::deserialize(from).map(|()| None)
}
