use std::net::TcpListener;

use quayside_server::Config;

use crate::quayside;

#[test]
fn bad_usage_exits_2_and_says_what_to_change() {
    let folder = tempfile::tempdir().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    assert!(quayside(folder.path(), "init --hosts localhost,b,c --out show").status.success());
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
        ("init --hosts a,b --out other", "three machines"),
        ("init --hosts a,b,c --out show", "exists"),
        ("up --nodes 0 --data d", "--nodes"),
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
