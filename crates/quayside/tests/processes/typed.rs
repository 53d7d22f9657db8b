//! Files and arguments as people save and type them.

use std::fs;
use std::path::Path;

use quayside_host::Config;

use crate::generations::succeed;
use crate::quayside;
use crate::worlds::contents;

const SCENE: &[u8] = include_bytes!("../../../../venues/balcony.glb");
const VENUE: &str = "size = [40, 30]\nzones = { \"café\" = [0, 0, 9, 9] }\n";
const SCENARIO: &str = r#"duration_s = 5
# Bühne
venue = { file = "hall.venue" }
crowd = [{ name = "fans", count = 1, spawn = [1, 1, 8, 8] }]
"#;

#[track_caller]
fn assert_refused(folder: &Path, line: &str, cause: &str) {
    let output = quayside(folder, line);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && said.contains(cause), "{line}: {}: {said}", output.status);
}

/// As `>` writes it in Windows PowerShell.
fn utf_16(text: &str) -> Vec<u8> {
    format!("\u{feff}{}", text.replace('\n', "\r\n")).encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn latin_1(text: &str) -> Vec<u8> {
    text.chars().map(|letter| u8::try_from(letter).unwrap()).collect()
}

#[test]
fn a_file_in_utf_16_is_the_same_file_and_one_in_latin_1_is_refused_by_its_line() {
    let top = tempfile::tempdir().unwrap();
    let (top, file) = (top.path(), top.path().join("show/cluster.toml"));
    fs::write(top.join("hall.venue"), utf_16(VENUE)).unwrap();
    fs::write(top.join("gig.toml"), utf_16(SCENARIO)).unwrap();
    succeed(top, "init --hosts a,b,c --scenario gig.toml --out show");
    let (clean, text) = (Config::load(&file).unwrap(), fs::read_to_string(&file).unwrap());
    assert!(clean.venue.zones.contains_key("café"));
    fs::write(&file, utf_16(&text)).unwrap();
    assert_eq!(Config::load(&file).unwrap(), clean);

    let init = "init --hosts a,b,c --scenario gig.toml --out other";
    for (name, text, line) in [
        ("set.toml", "[[item]]\ntitle = 'Bühne'", "operate --config show/cluster.toml set-list run set.toml"),
        ("show/cluster.toml", &format!("\n# Bühne\n{text}"), "targets --config show/cluster.toml"),
        ("hall.venue", VENUE, init),
        ("gig.toml", SCENARIO, init),
    ] {
        fs::write(top.join(name), latin_1(text)).unwrap();
        assert_refused(top, line, &format!("{name}: line 2 is not UTF-8"));
    }
}

#[test]
fn a_scenario_whose_venue_is_empty_or_a_scene_is_not_played_in_the_plaza() {
    let top = tempfile::tempdir().unwrap();
    fs::write(top.path().join("gig.toml"), SCENARIO).unwrap();
    for (venue, cause) in [(&b"\n"[..], "it is empty"), (SCENE, "venue import"), (b" {}", "venue import")] {
        fs::write(top.path().join("hall.venue"), venue).unwrap();
        assert_refused(top.path(), "init --hosts a,b,c --scenario gig.toml --out show", cause);
    }
}

#[test]
fn an_import_replaces_a_venue_but_no_scene_or_buffer() {
    let top = tempfile::tempdir().unwrap();
    let buffer = 1f32.to_le_bytes();
    let files = [("hall.glb", SCENE), ("hall.gltf", b"{}"), ("hall.bin", &buffer)];
    files.iter().for_each(|(name, bytes)| fs::write(top.path().join(name), bytes).unwrap());
    let before = contents(top.path());
    for (name, _) in files {
        assert_refused(top.path(), &format!("venue import hall.glb --out {name}"), "--out");
    }
    assert!(contents(top.path()) == before, "a file has changed");

    for old in ["", VENUE] {
        fs::write(top.path().join("hall.venue"), old).unwrap();
        succeed(top.path(), "venue import hall.glb --out hall.venue");
        assert!(fs::read_to_string(top.path().join("hall.venue")).unwrap().contains("[baked]"));
    }
}

#[test]
fn an_empty_file_is_no_operators_token() {
    let top = tempfile::tempdir().unwrap();
    succeed(top.path(), "init --hosts a,b,c --out show");
    let keys = top.path().join("show/keys");
    for blank in ["", "\n", "\u{feff} \r\n"] {
        fs::write(keys.join("operator.token"), blank).unwrap();
        assert_refused(top.path(), "operate --config show/cluster.toml pass", "operator.token is empty");
    }
    for derived in ["operator.pub", "viewer.token"] {
        fs::remove_file(keys.join(derived)).unwrap();
    }
    assert_refused(top.path(), "keys --config show/cluster.toml", "operator.token is empty");
    assert!(!keys.join("operator.pub").exists(), "parts would obey a key that anybody can work out");
    // It would take whoever sends no token for the operator.
    assert_refused(top.path(), "console --config show/cluster.toml", "operator.token is empty");
}

#[test]
fn a_name_that_is_given_twice_is_refused_however_it_is_spelt() {
    let top = tempfile::tempdir().unwrap();
    succeed(top.path(), "init --hosts a,b,c --out show");
    let clean = fs::read_to_string(top.path().join("show/cluster.toml")).unwrap();
    for (right, wrong, cause) in [
        ("parts.sim-1]", "parts.sim-00]", "`sim-0` is there twice"),
        ("\n1 = ", "\n00 = ", "0 is there twice"),
    ] {
        fs::write(top.path().join("typed.toml"), clean.replace(right, wrong)).unwrap();
        assert_refused(top.path(), "targets --config typed.toml", cause);
    }
    for hosts in ["a,b,A", "a,b,c --spares b"] {
        assert_refused(top.path(), &format!("init --hosts {hosts} --out other"), "twice");
    }
}

#[test]
fn init_gives_out_no_port_0() {
    let top = tempfile::tempdir().unwrap();
    for first in [0, 1] {
        assert_refused(
            top.path(),
            &format!("init --hosts a,b,c --first-port {first} --out x"),
            "--first-port",
        );
    }
}

#[test]
fn init_takes_the_default_store_by_its_name_unless_that_is_a_folder_here() {
    let top = tempfile::tempdir().unwrap();
    let store_of = |out: &str| {
        let made = quayside(top.path(), &format!("init --hosts a,b,c --store history --out {out}"));
        assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        let tells_of_copies = String::from_utf8_lossy(&made.stdout).contains("a whole copy");
        (Config::load(&top.path().join(out).join("cluster.toml")).unwrap().store, tells_of_copies)
    };
    assert_eq!(store_of("one"), ("history".into(), true));
    let share = top.path().canonicalize().unwrap().join("history");
    fs::create_dir(&share).unwrap();
    assert_eq!(store_of("two"), (share.display().to_string(), false));
}

#[test]
fn a_character_that_came_with_pasted_text_is_named_in_every_kind_of_file() {
    let top = tempfile::tempdir().unwrap();
    let file = top.path().join("cluster.toml");
    let complaints = |line: &str| {
        let text = format!("# It’s “new”\n{line}\n");
        fs::write(&file, &text).unwrap();
        [
            Config::load(&file).unwrap_err().to_string(),
            quayside_world::Venue::from_toml("hall", &text).unwrap_err().to_string(),
            quayside_server::api::cues::read_set_list(&text).unwrap_err(),
            quayside_rehearsal::scenario::Scenario::parse(&file, &text).err().unwrap().to_string(),
        ]
    };
    for (line, cause) in [
        ("name = “Last Ferry”", "column 8 has a curly quote (U+201C)"),
        ("name = [‘a’]", "column 9 has a curly quote (U+2018)"),
        ("name = \"It’s late”", "column 18 has a curly quote (U+201D)"),
        ("name =\u{a0}'a'", "column 7 has a no-break or other special space (U+00A0)"),
        ("\u{200b}name = 1", "column 1 has an invisible character (U+200B)"),
        ("name = [\"é\\\"#\", –1]", "column 17 has a typographic dash (U+2013)"),
    ] {
        complaints(line).iter().for_each(|said| assert!(said.contains(cause), "{line}: {said}"));
    }
    for innocent in ["name = \"“a”\" b", "name = b # “a”", "name = \"\"\"\n“a” \\q\"\"\"", "nmae = '\u{a0}'"]
    {
        complaints(innocent).iter().for_each(|said| assert!(!said.contains("(U+"), "{innocent}: {said}"));
    }
}
