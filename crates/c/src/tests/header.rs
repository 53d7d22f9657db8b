//! The header is kept in the repository, so that it can be read and used without Rust.

use std::path::Path;

#[test]
fn the_header_is_what_the_source_generates() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let header =
        cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs")).generate().unwrap();
    let has_changed = header.write_to_file(root.join("include/quayside.h"));
    assert!(!has_changed, "include/quayside.h was out of date, and has been written anew: commit it");
}
