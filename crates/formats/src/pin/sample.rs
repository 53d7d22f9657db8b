//! Records of any format in which, between them, every field and every variant has a value.

use std::collections::BTreeSet;

use ciborium::Value;

use crate::shape::{Plain, Shape, Shapes};
use crate::tree::Frozen;

/// Scenery 7, with one sloping triangle. It is the one stored thing that not just any bytes will make.
pub const TERRAIN: [u8; 13] = [7, 1, 0, 20, 2, 3, 3, 10, 10, 100, 0, 99, 100];

/// The same every time, and without the format's tag.
pub fn samples(shapes: &Shapes, record: &str) -> Vec<Vec<u8>> {
    let unchanged = Frozen { shapes: shapes.clone(), changes: Vec::new() };
    let mut sampler = Sampler { shapes, count: 0, shown: BTreeSet::new() };
    let encode = |value| {
        let mut bytes = Vec::new();
        unchanged.encode(record, value, &mut bytes).expect("it was made from that shape");
        bytes
    };
    sampler.values(&shapes.0[record]).into_iter().map(encode).collect()
}

struct Sampler<'a> {
    shapes: &'a Shapes,
    count: u8,
    /// The types that have been given with all their variants.
    shown: BTreeSet<&'a str>,
}

impl<'a> Sampler<'a> {
    /// At least one.
    fn values(&mut self, shape: &'a Shape) -> Vec<Value> {
        match shape {
            Shape::Unit => vec![Value::Null],
            Shape::Plain(plain) => vec![self.plain(*plain)],
            Shape::Bytes(size) => vec![Value::Bytes((0..*size).map(|_| self.next()).collect())],
            Shape::Option(held) => [self.values(held), vec![Value::Null]].concat(),
            Shape::List(item) => self.values(item).into_iter().map(|it| Value::Array(vec![it])).collect(),
            Shape::Map(key, value) => {
                let pair = |row: Vec<Value>| Value::Map(vec![(row[0].clone(), row[1].clone())]);
                rows(vec![self.values(key), self.values(value)]).map(pair).collect()
            }
            Shape::Tuple(items) => {
                rows(items.iter().map(|it| self.values(it)).collect()).map(Value::Array).collect()
            }
            Shape::Struct(fields) => {
                let column = |(name, shape): &'a (String, Shape)| match &name[..] {
                    "terrain" => vec![Value::Array(TERRAIN.map(Value::from).into())],
                    _ => self.values(shape),
                };
                let named = |row| Value::Map(fields.iter().map(|it| it.0[..].into()).zip(row).collect());
                rows(fields.iter().map(column).collect()).map(named).collect()
            }
            Shape::Enum(variants) => {
                let variant = |(name, shape): &'a (String, Shape)| match shape {
                    Shape::Unit => vec![name[..].into()],
                    _ => self
                        .values(shape)
                        .into_iter()
                        .map(|it| Value::Map(vec![(name[..].into(), it)]))
                        .collect(),
                };
                variants.iter().flat_map(variant).collect()
            }
            Shape::Named(name) => {
                let most = if self.shown.insert(name) { usize::MAX } else { 1 };
                self.values(&self.shapes.0[name]).into_iter().take(most).collect()
            }
        }
    }

    /// Neighbours differ, and each number needs its type's whole width.
    fn plain(&mut self, plain: Plain) -> Value {
        let nth = self.next();
        let (below, above) = (|most: u64| most - u64::from(nth), |least: i64| least + i64::from(nth));
        match plain {
            Plain::Bool => true.into(),
            Plain::U8 => below(u8::MAX.into()).into(),
            Plain::U16 => below(u16::MAX.into()).into(),
            Plain::U32 => below(u32::MAX.into()).into(),
            Plain::U64 => below(u64::MAX).into(),
            Plain::I8 => above(i8::MIN.into()).into(),
            Plain::I16 => above(i16::MIN.into()).into(),
            Plain::I32 => above(i32::MIN.into()).into(),
            Plain::I64 => above(i64::MIN).into(),
            Plain::F32 | Plain::F64 => (f64::from(nth) + 0.5).into(),
            Plain::String => format!("é{nth}").into(),
        }
    }

    fn next(&mut self) -> u8 {
        self.count = self.count % 100 + 1;
        self.count
    }
}

/// As many as the longest column has values. The shorter ones begin again.
fn rows(columns: Vec<Vec<Value>>) -> impl Iterator<Item = Vec<Value>> {
    let count = columns.iter().map(Vec::len).max().unwrap_or(1);
    (0..count).map(move |nth| columns.iter().map(|column| column[nth % column.len()].clone()).collect())
}
