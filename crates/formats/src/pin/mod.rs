//! For tests: holds today's stored types against the shapes of every format.

mod sample;
mod trace;

use std::collections::{BTreeMap, BTreeSet};

use ciborium::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::sample::TERRAIN;
pub(crate) use self::sample::samples;
pub(crate) use self::trace::Tracer;
use crate::shape::Shapes;
use crate::tree::Frozen;
use crate::{Error, Format, Record};

const HOW_TO_PIN: &str = "QUAYSIDE_PIN=1 cargo test -p quayside-store formats::";

/// Every record that the program stores.
#[derive(Default)]
pub struct Catalogue {
    tracer: Tracer,
    records: BTreeMap<&'static str, Passes>,
}

/// Each makes today's type of something, and then the same of that.
struct Passes {
    tree: fn(&Value) -> Result<Value, Error>,
    bytes: fn(&[u8]) -> Result<Vec<u8>, Error>,
}

impl Catalogue {
    pub fn add<T: Serialize + DeserializeOwned>(&mut self, record: Record<T>) -> &mut Catalogue {
        self.tracer.trace::<T>(record.name);
        let passes = Passes {
            tree: |tree| Ok(Value::serialized(&tree.deserialized::<T>()?)?),
            bytes: |bytes| Ok(postcard::to_stdvec(&postcard::from_bytes::<T>(bytes)?)?),
        };
        self.records.insert(record.name, passes);
        self
    }

    /// Panics unless the current format's shapes are those of the types. With `QUAYSIDE_PIN` set, it makes them so.
    pub fn assert_is_pinned(&self) {
        let (traced, format) = (&self.tracer.shapes, Format::CURRENT);
        for (name, passes) in &self.records {
            for bytes in samples(traced, name) {
                let again = (passes.bytes)(&bytes);
                assert!(
                    again.as_ref().is_ok_and(|it| *it == bytes),
                    "{name} is not written as it is read: {again:?}"
                );
            }
        }
        if traced.to_string() == format.shapes_text() {
            return;
        } else if std::env::var_os("QUAYSIDE_PIN").is_some() {
            let file = format!("{}/shapes/{format}.txt", env!("CARGO_MANIFEST_DIR"));
            return std::fs::write(file, traced.to_string()).expect("the source can be written");
        }
        let pinned = &format.frozen().shapes;
        let names = traced.0.keys().chain(pinned.0.keys());
        let changed = BTreeSet::from_iter(names.filter(|&name| traced.0.get(name) != pinned.0.get(name)));
        panic!(
            "These stored types have changed: {changed:?}. If that is meant, run `{HOW_TO_PIN}` and commit \
             crates/formats/shapes/{format}.txt. If a release has format {format}, begin the next format instead. \
             See \"Changing a stored type\" in CONTRIBUTING.md."
        );
    }

    /// Panics unless all that an older format can hold is read, and the records in `written_back` are written again
    /// as they were.
    pub fn assert_reads(&self, format: Format, written_back: &[&str]) {
        if let Err(flaw) = self.reads(format.frozen(), written_back) {
            panic!(
                "Data of format {format} would not open whole: {flaw}. Give a new field #[serde(default)]. For any \
                 other change, say in crates/formats/src/changes.rs what becomes of the old value."
            );
        }
    }

    pub(crate) fn reads(&self, frozen: &Frozen, written_back: &[&str]) -> Result<(), String> {
        for name in records(&frozen.shapes) {
            let passes = self.records.get(name).ok_or(format!("no record is named {name}"))?;
            let failed = |error: Error| format!("in {name}, {error}");
            for bytes in samples(&frozen.shapes, name) {
                let old = frozen.decode(name, &mut &bytes[..]).map_err(failed)?;
                let new = (passes.tree)(&old).map_err(failed)?;
                if let Some(way) = lost(&old, &new) {
                    return Err(format!("{name}{way} is lost"));
                } else if written_back.contains(&name) {
                    let mut again = Vec::new();
                    frozen.encode(name, new, &mut again).map_err(failed)?;
                    if again != bytes {
                        return Err(format!("{name} is not written back as it was"));
                    }
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn records(shapes: &Shapes) -> impl Iterator<Item = &str> {
    shapes.0.keys().map(String::as_str).filter(|name| name.starts_with(char::is_lowercase))
}

/// The way to something that `old` has and `new` lacks.
fn lost(old: &Value, new: &Value) -> Option<String> {
    match (old, new) {
        (Value::Array(old), Value::Array(new)) if old.len() <= new.len() => {
            old.iter().zip(new).find_map(|(old, new)| lost(old, new))
        }
        (Value::Map(old), Value::Map(new)) => old.iter().find_map(|(key, old)| {
            let kept = new.iter().find(|it| lost(key, &it.0).is_none());
            let way = kept.map_or(Some(String::new()), |(_, new)| lost(old, new))?;
            Some(format!(".{}{way}", key.as_text().unwrap_or("*")))
        }),
        _ => (old != new).then(String::new),
    }
}
