//! The shape of the crate, read from its source: who may import whom.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// For each module, the modules beside it that it imports.
type Imports = BTreeMap<String, BTreeSet<String>>;

#[test]
fn no_top_level_modules_import_in_a_circle() {
    let imports = imports_within("cluster", &[]);
    assert!(imports["control_client"].contains("protocol"), "the imports were not found");
    assert_eq!(in_circles(imports), Imports::new());
}

#[test]
fn no_modules_of_the_protocol_import_in_a_circle() {
    let imports = imports_within("cluster", &["protocol"]);
    assert!(imports["message"].contains("control"), "the imports were not found");
    assert_eq!(in_circles(imports), Imports::new());
}

#[test]
fn no_modules_of_a_gate_import_in_a_circle() {
    let parts = imports_within("gate", &[]);
    assert!(parts["egress"].contains("players"), "the imports were not found");
    for part in parts.keys() {
        assert_eq!(in_circles(imports_within("gate", &[part])), Imports::new(), "within {part}");
    }
    assert_eq!(in_circles(parts), Imports::new());
}

#[test]
fn no_top_level_modules_of_the_shells_import_in_a_circle() {
    let known =
        [("host", "keys", "config"), ("server", "shell", "mesh"), ("operations", "change", "launcher")];
    for (of_crate, importer, imported) in known {
        let imports = imports_within(of_crate, &[]);
        assert!(imports[importer].contains(imported), "the imports of {of_crate} were not found");
        assert_eq!(in_circles(imports), Imports::new(), "in {of_crate}");
    }
}

#[test]
fn the_protocol_imports_nothing_else_of_the_crate() {
    assert_eq!(imports_within("cluster", &[])["protocol"], BTreeSet::new());
}

#[test]
fn only_the_code_that_keeps_raft_safe_uses_the_raft_library() {
    let uses_raft = |code: &str| code.split(|c| !is_in_path(c)).any(|path| path.starts_with("raft::"));
    assert!(!sources("log").iter().any(|(_, code)| uses_raft(code)), "`log` uses `raft`");
    let users: Vec<_> = sources("consensus").into_iter().filter(|(_, code)| uses_raft(code)).collect();
    assert!(!users.is_empty(), "the imports were not found");
    for (module, _) in users {
        assert!(module.join("::").starts_with("safety"), "{module:?} uses `raft`");
    }
}

/// What is left when modules that import nothing, or that nothing imports, are taken away again and again.
fn in_circles(mut imports: Imports) -> Imports {
    loop {
        let before = imports.clone();
        imports.values_mut().for_each(|imported| imported.retain(|other| before.contains_key(other)));
        imports.retain(|module, imported| {
            !imported.is_empty() && before.values().any(|others| others.contains(module))
        });
        if imports == before {
            return imports;
        }
    }
}

/// Among the children of `parent`.
fn imports_within(of_crate: &str, parent: &[&str]) -> Imports {
    let child = |path: &[String]| {
        let is_inside = path.len() > parent.len() && path[..parent.len()] == *parent;
        is_inside.then(|| path[parent.len()].clone())
    };
    let sources = sources(of_crate);
    let root = sources.iter().find(|(module, _)| module.is_empty()).expect("lib.rs");
    let exported: Vec<_> = root.1.split("pub use ").skip(1).flat_map(paths_at).collect();

    let mut imports = Imports::new();
    for (module, code) in &sources {
        let Some(importer) = child(module) else { continue };
        // `crate::Message` stands for what lib.rs exports by that name.
        let resolve = |path: Vec<String>| {
            exported.iter().find(|export| export.last() == path.first()).cloned().unwrap_or(path)
        };
        let imported = paths_in(module, code).into_iter().filter_map(|path| child(&resolve(path)));
        imports.entry(importer.clone()).or_default().extend(imported.filter(|other| *other != importer));
    }
    imports
}

/// The paths that begin with `crate` or `super`, as seen from the crate's root.
fn paths_in(module: &[String], code: &str) -> Vec<Vec<String>> {
    let starts = code.match_indices("crate::").chain(code.match_indices("super::")).map(|(at, _)| at);
    let starts = starts.filter(|&at| !code[..at].ends_with(is_in_path));
    let from_root = |path: Vec<String>| match path.iter().take_while(|name| *name == "super").count() {
        0 => path[1..].to_vec(),
        up => [&module[..module.len() - up], &path[up..]].concat(),
    };
    starts.flat_map(|at| paths_at(&code[at..])).map(from_root).collect()
}

/// The path with which `code` begins, or each of those in `a::{b, c}`.
fn paths_at(code: &str) -> Vec<Vec<String>> {
    let (stem, rest) = code.split_at(code.find(|c| !is_in_path(c)).unwrap_or(code.len()));
    let list = rest.strip_prefix('{').map_or("", |list| &list[..list.find(';').unwrap_or(list.len())]);
    let ends = list.split(',').map(|end| end.trim_start().split(|c| !is_in_path(c)).next().unwrap_or(""));
    ends.map(|end| format!("{stem}{end}").split("::").map(String::from).collect()).collect()
}

fn is_in_path(c: char) -> bool {
    c.is_alphanumeric() || c == '_' || c == ':'
}

/// Each module's path and its code, without comments and without tests, which may import anything.
fn sources(of_crate: &str) -> Vec<(Vec<String>, String)> {
    let mut sources = Vec::new();
    let mut unread =
        vec![(Vec::new(), Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(of_crate).join("src"))];
    while let Some((module, folder)) = unread.pop() {
        for entry in folder.read_dir().unwrap() {
            let path = entry.unwrap().path();
            let module = match path.file_stem().unwrap().to_str().unwrap() {
                "tests" => continue,
                "lib" | "mod" => module.clone(),
                name => [&module[..], &[name.to_string()]].concat(),
            };
            if path.is_dir() {
                unread.push((module, path));
            } else if path.extension().is_some_and(|extension| extension == "rs") {
                let text = std::fs::read_to_string(path).unwrap();
                let lines = text.lines().take_while(|&line| line != "mod tests {");
                let code: Vec<_> = lines.filter(|line| !line.trim_start().starts_with("//")).collect();
                sources.push((module, code.join("\n")));
            }
        }
    }
    sources
}
