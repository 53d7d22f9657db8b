//! Finds the shape of a Rust type, by noting what its `Deserialize` asks for.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

use crate::shape::{Plain, Shape, Shapes};

/// Every number is zero, and two zeros are the shortest bytes that make a terrain.
const ITEMS_IN_A_LIST: usize = 2;

#[derive(Default)]
pub struct Tracer {
    pub shapes: Shapes,
    /// The Rust type that has each name.
    owners: BTreeMap<String, &'static str>,
    /// For each enum, how many of its variants have been seen. They are taken in order.
    seen: BTreeMap<String, usize>,
}

impl Tracer {
    /// One value shows only one variant of each enum, so it makes values until none is left.
    pub fn trace<T: DeserializeOwned>(&mut self, record: &str) {
        let mut shape = Shape::Unit;
        loop {
            if let Err(error) = T::deserialize(Probe(self, &mut shape)) {
                panic!("cannot find the shape of {record}: {error}");
            }
            if self.is_whole(&shape) {
                break;
            }
        }
        assert!(self.shapes.0.insert(record.into(), shape).is_none(), "two records are named {record}");
    }

    fn is_whole(&self, shape: &Shape) -> bool {
        match shape {
            Shape::Unit | Shape::Plain(_) | Shape::Bytes(_) => true,
            Shape::Option(held) | Shape::List(held) => self.is_whole(held),
            Shape::Map(key, value) => self.is_whole(key) && self.is_whole(value),
            Shape::Tuple(items) => items.iter().all(|it| self.is_whole(it)),
            Shape::Struct(members) | Shape::Enum(members) => members.iter().all(|it| self.is_whole(&it.1)),
            Shape::Named(name) => match &self.shapes.0[name] {
                Shape::Enum(variants) if self.seen[name] < variants.len() => false,
                shape => self.is_whole(shape),
            },
        }
    }
}

/// Makes one value, and leaves its shape in the second field.
struct Probe<'a>(&'a mut Tracer, &'a mut Shape);

impl Probe<'_> {
    fn named<T>(self, name: &'static str, make: impl FnOnce(Probe) -> Result<T, Error>) -> Result<T, Error> {
        let (name, ours) = (full_name::<T>(name), type_name::<T>());
        let owner = *self.0.owners.entry(name.clone()).or_insert(ours);
        assert!(owner == ours, "{owner} and {ours} are both stored as {name}; give one a #[serde(rename)]");
        let mut shape = Shape::Unit;
        let value = make(Probe(self.0, &mut shape))?;
        self.0.shapes.0.insert(name.clone(), shape);
        *self.1 = Shape::Named(name);
        Ok(value)
    }

    fn items<T>(
        self,
        count: usize,
        visit: impl FnOnce(&mut Items) -> Result<T, Error>,
        shape: impl FnOnce(Vec<Shape>) -> Shape,
    ) -> Result<T, Error> {
        let mut items = Items { tracer: self.0, count, shapes: Vec::new() };
        let value = visit(&mut items)?;
        *self.1 = shape(items.shapes);
        Ok(value)
    }
}

/// With the names of a generic type's arguments, as each use of it has a shape of its own.
fn full_name<T>(name: &str) -> String {
    let paths = type_name::<T>().split(|it: char| !it.is_alphanumeric() && !"_:".contains(it)).skip(1);
    let arguments = paths.filter_map(|path| path.rsplit(':').next()).filter(|it| !it.is_empty());
    arguments.fold(name.into(), |name, argument| format!("{name}_{argument}"))
}

macro_rules! plain {
    ($($method:ident $visit:ident $plain:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.1 = Shape::Plain(Plain::$plain);
            visitor.$visit(Default::default())
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Probe<'_> {
    type Error = Error;

    plain! {
        deserialize_bool visit_bool Bool,
        deserialize_u8 visit_u8 U8,
        deserialize_u16 visit_u16 U16,
        deserialize_u32 visit_u32 U32,
        deserialize_u64 visit_u64 U64,
        deserialize_i8 visit_i8 I8,
        deserialize_i16 visit_i16 I16,
        deserialize_i32 visit_i32 I32,
        deserialize_i64 visit_i64 I64,
        deserialize_f32 visit_f32 F32,
        deserialize_f64 visit_f64 F64,
        deserialize_str visit_str String,
        deserialize_string visit_str String,
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} cannot be stored", type_name::<V::Value>())))
    }

    /// A visitor of raw memory names the size of its values in what it expects.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let expected = (&visitor as &dyn de::Expected).to_string();
        *self.1 = Shape::Bytes(expected.split(' ').find_map(|word| word.parse().ok()).unwrap_or(1));
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut held = Shape::Unit;
        let value = visitor.visit_some(Probe(self.0, &mut held))?;
        if matches!(held, Shape::Unit | Shape::Option(_)) {
            return Err(de::Error::custom(format!("a tree cannot tell None from some {held}; use an enum")));
        }
        *self.1 = Shape::Option(held.into());
        Ok(value)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |probe| visitor.visit_newtype_struct(probe))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(ITEMS_IN_A_LIST, |items| visitor.visit_seq(items), |it| Shape::List(it[0].clone().into()))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.items(count, |items| visitor.visit_seq(items), Shape::Tuple)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |probe| probe.deserialize_tuple(count, visitor))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(
            2,
            |items| visitor.visit_map(items),
            |it| Shape::Map(it[0].clone().into(), it[1].clone().into()),
        )
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |probe| de::VariantAccess::struct_variant(probe, fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |Probe(tracer, shape)| {
            let name = full_name::<V::Value>(name);
            let mut variants = match tracer.shapes.0.get(&name) {
                Some(Shape::Enum(variants)) => variants.clone(),
                _ => names.iter().map(|&name| (name.into(), Shape::Unit)).collect(),
            };
            let seen = tracer.seen.get(&name).copied().unwrap_or(0);
            let nth = match seen < variants.len() {
                true => seen,
                false => variants.iter().position(|it| !tracer.is_whole(&it.1)).unwrap_or(0),
            };
            tracer.seen.insert(name, seen.max(nth + 1));
            let value = visitor.visit_enum(Variant(nth as u32, Probe(tracer, &mut variants[nth].1)))?;
            *shape = Shape::Enum(variants);
            Ok(value)
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a> {
    tracer: &'a mut Tracer,
    count: usize,
    shapes: Vec<Shape>,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        de::MapAccess::next_key_seed(self, seed)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        (self.shapes.len() < self.count).then(|| self.next_value_seed(seed)).transpose()
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        let mut shape = Shape::Unit;
        let value = seed.deserialize(Probe(self.tracer, &mut shape))?;
        self.shapes.push(shape);
        Ok(value)
    }
}

struct Variant<'a>(u32, Probe<'a>);

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Probe<'a>), Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let named = |shapes| Shape::Struct(names.iter().map(|&name| name.into()).zip(shapes).collect());
        self.items(names.len(), |items| visitor.visit_seq(items), named)
    }
}
