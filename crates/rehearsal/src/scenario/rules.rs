//! A scenario's `rules`: a `.wasm` file beside it, or in a run's own copy of the scenario, that file's bytes.

use base64::prelude::{BASE64_STANDARD, Engine};

use super::reader::{Field, Result};

const INLINE: &str = "base64";

pub(super) fn read(field: Field) -> Result<Vec<u8>> {
    if let Ok(table) = field.table() {
        table.allow(&[INLINE])?;
        return BASE64_STANDARD.decode(table.need(INLINE)?.text()?).map_err(|why| field.error(why));
    }
    let path = field.path()?;
    std::fs::read(&path)
        .map_err(|why| field.must_be(format!("a module that can be read ({}: {why})", path.display())))
}

pub(super) fn inline(wasm: &[u8]) -> toml::Value {
    toml::Table::from_iter([(INLINE.into(), BASE64_STANDARD.encode(wasm).into())]).into()
}
