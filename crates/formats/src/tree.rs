//! Between the postcard of an older format and a tree that has today's names.

use ciborium::Value;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::changes::{Change, drop_field};
use crate::shape::{Plain, Shape, Shapes};

/// One format's types, and what has become of them.
pub struct Frozen {
    pub shapes: Shapes,
    pub changes: Vec<&'static Change>,
}

impl Frozen {
    pub fn shape(&self, name: &str) -> Result<&Shape, Error> {
        self.shapes.0.get(name).ok_or_else(|| Error::Unconvertible(format!("its format has no {name}")))
    }

    /// Takes a record or a type from the front of `bytes`.
    pub fn decode(&self, name: &str, bytes: &mut &[u8]) -> Result<Value, Error> {
        let mut value = self.decode_shape(self.shape(name)?, bytes)?;
        self.changes.iter().filter(|it| it.of == name).for_each(|change| (change.forward)(&mut value));
        Ok(value)
    }

    pub fn encode(&self, name: &str, mut value: Value, bytes: &mut Vec<u8>) -> Result<(), Error> {
        let changes = self.changes.iter().rev().filter(|it| it.of == name);
        changes.filter_map(|change| change.back).for_each(|back| back(&mut value));
        self.encode_shape(self.shape(name)?, value, bytes)
    }

    fn decode_shape(&self, shape: &Shape, bytes: &mut &[u8]) -> Result<Value, Error> {
        Ok(match shape {
            Shape::Unit => Value::Null,
            Shape::Plain(plain) => codec(*plain).0(bytes)?,
            Shape::Bytes(_) => take::<&[u8]>(bytes)?.into(),
            Shape::Option(held) if take(bytes)? => self.decode_shape(held, bytes)?,
            Shape::Option(_) => Value::Null,
            Shape::List(item) => {
                let items = (0..take::<usize>(bytes)?).map(|_| self.decode_shape(item, bytes));
                Value::Array(items.collect::<Result<_, _>>()?)
            }
            Shape::Map(key, value) => {
                let pairs = (0..take::<usize>(bytes)?)
                    .map(|_| Ok((self.decode_shape(key, bytes)?, self.decode_shape(value, bytes)?)));
                Value::Map(pairs.collect::<Result<_, Error>>()?)
            }
            Shape::Tuple(items) => {
                Value::Array(items.iter().map(|it| self.decode_shape(it, bytes)).collect::<Result<_, _>>()?)
            }
            Shape::Struct(fields) => {
                let fields =
                    fields.iter().map(|(name, it)| Ok((name[..].into(), self.decode_shape(it, bytes)?)));
                Value::Map(fields.collect::<Result<_, Error>>()?)
            }
            Shape::Enum(variants) => match variants.get(take::<u32>(bytes)? as usize) {
                Some((name, Shape::Unit)) => name[..].into(),
                Some((name, held)) => Value::Map(vec![(name[..].into(), self.decode_shape(held, bytes)?)]),
                None => return Err(postcard::Error::DeserializeBadEnum.into()),
            },
            Shape::Named(name) => self.decode(name, bytes)?,
        })
    }

    fn encode_shape(&self, shape: &Shape, value: Value, bytes: &mut Vec<u8>) -> Result<(), Error> {
        let misfit = || Error::Unconvertible(format!("a value is no {shape}"));
        match (shape, value) {
            (Shape::Unit, _) => Ok(()),
            (Shape::Plain(plain), value) => codec(*plain).1(&value, bytes),
            (Shape::Bytes(_), Value::Bytes(held)) => put(&held, bytes),
            (Shape::Option(_), Value::Null) => put(&false, bytes),
            (Shape::Option(held), value) => {
                put(&true, bytes).and_then(|()| self.encode_shape(held, value, bytes))
            }
            (Shape::List(item), Value::Array(items)) => {
                put(&items.len(), bytes)?;
                items.into_iter().try_for_each(|it| self.encode_shape(item, it, bytes))
            }
            (Shape::Map(key, value), Value::Map(pairs)) => {
                put(&pairs.len(), bytes)?;
                let mut halves = pairs.into_iter().flat_map(|pair| [(key, pair.0), (value, pair.1)]);
                halves.try_for_each(|(shape, it)| self.encode_shape(shape, it, bytes))
            }
            (Shape::Tuple(shapes), Value::Array(items)) if shapes.len() == items.len() => {
                shapes.iter().zip(items).try_for_each(|(shape, it)| self.encode_shape(shape, it, bytes))
            }
            (Shape::Struct(fields), mut value) => fields.iter().try_for_each(|(name, shape)| {
                self.encode_shape(shape, drop_field(&mut value, name).ok_or_else(misfit)?, bytes)
            }),
            (Shape::Enum(variants), value) => {
                let (name, held) = match value {
                    Value::Map(mut pairs) => pairs.pop().ok_or_else(misfit)?,
                    name => (name, Value::Null),
                };
                let nth = variants.iter().position(|it| name.as_text() == Some(&it.0)).ok_or_else(misfit)?;
                put(&nth, bytes).and_then(|()| self.encode_shape(&variants[nth].1, held, bytes))
            }
            (Shape::Named(name), value) => self.encode(name, value, bytes),
            _ => Err(misfit()),
        }
    }
}

type Codec = (fn(&mut &[u8]) -> Result<Value, Error>, fn(&Value, &mut Vec<u8>) -> Result<(), Error>);

fn codec(plain: Plain) -> Codec {
    fn of<T: Serialize + DeserializeOwned + Into<Value>>() -> Codec {
        (|bytes| take::<T>(bytes).map(T::into), |value, bytes| put(&value.deserialized::<T>()?, bytes))
    }
    match plain {
        Plain::Bool => of::<bool>(),
        Plain::U8 => of::<u8>(),
        Plain::U16 => of::<u16>(),
        Plain::U32 => of::<u32>(),
        Plain::U64 => of::<u64>(),
        Plain::I8 => of::<i8>(),
        Plain::I16 => of::<i16>(),
        Plain::I32 => of::<i32>(),
        Plain::I64 => of::<i64>(),
        Plain::F32 => of::<f32>(),
        Plain::F64 => of::<f64>(),
        Plain::String => of::<String>(),
    }
}

pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Error> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

fn put(value: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    Ok(postcard::to_io(value, bytes).map(drop)?)
}
