use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use quayside_host::Config;

use crate::generations::succeed;
use crate::worlds::contents;
use crate::{PROGRAM, quayside};

#[test]
fn bad_usage_exits_2_and_says_what_to_change() {
    let folder = tempfile::tempdir().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    // Not the usual ports, which a cluster on this computer may have.
    let init =
        format!("init --hosts localhost,b,c --out show --first-port {}", 8000 + std::process::id() % 8000);
    let made = quayside(folder.path(), &init);
    assert!(made.status.success() && String::from_utf8_lossy(&made.stdout).contains("a whole copy"));
    let mut config = Config::load(&folder.path().join("show/cluster.toml")).unwrap();
    config.parts.get_mut(&"sim-0".parse().unwrap()).unwrap().inner = taken.local_addr().unwrap().to_string();
    config.save().unwrap();
    std::fs::remove_file(folder.path().join("show/keys/sim-1.pem")).unwrap();
    std::fs::write(folder.path().join("bad.toml"), "duration_s = 5\nwarm = 1\n").unwrap();

    for (line, advice) in [
        ("run --config show/cluster.toml --data d sim-0", "change parts.sim-0.inner"),
        ("run --config show/cluster.toml --data d sim-1", "quayside keys"),
        ("run --config show/cluster.toml --data d sim-77", "add it under [parts]"),
        ("run --config show/cluster.toml --data d simon", "write one like"),
        ("run --config show/cluster.toml --data d --machine 9", "name another"),
        ("run --config show/cluster.toml --data bad.toml/d sim-2", "give --data a folder"),
        ("run --config absent.toml --data d sim-0", "`quayside init`"),
        ("init --hosts a:22,b,c --out other", "no scheme or port"),
        ("init --hosts a,b --out other", "three machines"),
        ("init --hosts a,b,c --out show", "exists"),
        ("init --hosts a,b,c --out other --keep-history 6m", "186d for 6 months, or 360s for 6 minutes"),
        ("up --nodes 0 --data d", "--nodes"),
        ("up --listen ::ffff:0.0.0.0 --data bad.toml/d", "one address of this computer"),
        ("up --listen 0.0.0.0 --data bad.toml/d", "one address of this computer"),
        ("up --data bad.toml/d", "name a folder that you can write to"),
        ("rehearse bad.toml --out r", "bad.toml:2"),
        ("rehearse absent.toml --out r", "absent.toml"),
        ("check absent", "`rehearse`"),
    ] {
        let output = quayside(folder.path(), line);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && said.contains(advice),
            "`{line}`, {}: {said}",
            output.status
        );
    }
}

#[test]
fn the_help_of_every_command_has_an_example_of_it() {
    let mut commands = vec![String::new()];
    let mut seen = 0;
    while let Some(command) = commands.pop() {
        let help = String::from_utf8(quayside(Path::new("."), &format!("{command}--help")).stdout).unwrap();
        let examples = help.split_once("\nExample").map_or("", |(_, examples)| examples);
        let is_of_it = |line: &str| command.split_whitespace().all(|word| line.contains(&format!(" {word}")));
        assert!(examples.lines().any(|line| line.contains("quayside ") && is_of_it(line)), "{help}");

        let list = help.split_once("Commands:\n").map_or("", |(_, list)| list);
        let names = list.lines().map_while(|line| line.split_whitespace().next());
        commands.extend(names.filter(|&name| name != "help").map(|name| format!("{command}{name} ")));
        seen += 1;
    }
    assert!(seen > 20, "only {seen} commands were found");
}

#[test]
fn keys_deletes_no_key_whichever_folder_quayside_keys_names() {
    let top = tempfile::tempdir().unwrap();
    succeed(top.path(), "init --hosts a,b,c --out show");
    let before = contents(top.path());
    for (named, code) in [("show/keys", 0), ("show/machines/1/keys", 2)] {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&top).args(["keys", "--config", "show/cluster.toml"]).env("QUAYSIDE_KEYS", named);
        let output = command.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(contents(top.path()) == before, "keys have changed, with {named}: {said}");
        assert_eq!(output.status.code(), Some(code), "{said}");
    }
}
