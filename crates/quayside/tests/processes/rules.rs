//! A show's own rules on a running cluster, as a player and an operator meet them.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use quayside_client::{Client, Update};
use quayside_operations::launcher::{Child, Signal};
use quayside_server::Operator;
use quayside_store::archive::History;
use quayside_wire::Answer;
use quayside_world::{Memo, Tick};
use serde_json::Value;

use crate::faults::SAFETY;
use crate::generations::{run, succeed};
use crate::operator::operate;
use crate::up::{Up, final_state};
use crate::worlds::{archived, copy};
use crate::{PROGRAM, quayside, take_turn, wait_until};

/// Where the games' board says whether a vote is open, and where it counts the first choice.
const BALLOT: usize = 5;
const VOTES: usize = 28;

/// It is sound until it is given a cue. Then `body` never ends.
const SLEEPER: &str = r#"(module (memory 1)
  (func $spin (export "body") (loop (br_if 0 (i32.load (i32.const 3000)))))
  (func (export "show") (i32.store (i32.const 3000) (i32.or (i32.load (i32.const 3000)) (i32.load (i32.const 4112))))))"#;

const SCENARIO: &str = r#"
duration_s = 9
rules = "games.wasm"
call = [
  { at_s = 0, every_s = 1, do = "cue", topic = "rules.balls", data = "8" },
  { at_s = 0, every_s = 1, do = "cue", topic = "rules.drop", data = "1" },
  { at_s = 0, every_s = 1, do = "cue", topic = "rules.glow", data = "1" },
]
fault = [{ at_s = 4, do = "kill", target = "sim" }, { at_s = 5, do = "kill", target = "director" }]

[[crowd]]
count = 60
spawn = [96, 14, 104, 20]
retry_s = 0.5
cues = [{ at_s = 1, do = "jump", bpm = 100 }, { at_s = 5, do = "say", word = 2 }]
"#;

fn write_modules(folder: &Path) {
    fs::write(folder.join("games.wasm"), quayside_rules::GAMES).unwrap();
    fs::write(folder.join("sleeper.wasm"), wat::parse_str(SLEEPER).unwrap()).unwrap();
    fs::write(folder.join("scenario.toml"), SCENARIO).unwrap();
}

async fn board_from(client: &Client, tick: Tick, holds: impl Fn(&[u8]) -> bool) -> [u8; 256] {
    loop {
        match client.board().filter(|board| board.tick >= tick && holds(&board.padded())) {
            Some(board) => return board.padded(),
            None => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    }
}

/// Each of these players votes. Gives the count after that, and its tick.
fn vote(up: &Up, players: &[u64]) -> (u8, Tick) {
    let count = |&player| {
        run(async {
            let (mut client, body) = up.join_as(player).await.unwrap();
            board_from(&client, Tick::OPENING, |board| board[BALLOT] == 1).await;
            loop {
                if let Answer::Accepted(tick) = client.say(1).await.unwrap() {
                    let state = final_state(&mut client, body, tick).await;
                    assert_eq!(
                        (state.memo().own, Memo::badge_in(state.pose())),
                        (1 | (1 + body.0 % 2) << 18, 1 + body.0 as u8 % 2)
                    );
                    return (board_from(&client, tick, |_| true).await[VOTES], tick);
                }
            }
        })
    };
    players.iter().map(count).max_by_key(|&(_, tick)| tick).unwrap()
}

#[test]
fn a_vote_counts_once_across_a_kill_an_upgrade_and_a_restore_and_a_runaway_module_shows_in_status() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (top, up) = (top.path(), Up::start(top.path(), 2));
    write_modules(top);
    assert!(operate(&up.config, "rules load cluster.toml").unwrap_err().contains("not a WebAssembly module"));
    assert!(operate(&up.config, "cue rules.vote 1").unwrap_err().contains("load them first"));
    for call in ["rules load ../games.wasm", "cue rules.glow 1", "cue rules.vote 1"] {
        operate(&up.config, call).unwrap();
    }
    assert_eq!(vote(&up, &[1, 2, 1]).0, 2);
    up.stop(Signal::KILL);

    succeed(top, "upgrade --data show --shards 2");
    let up = Up::start(top, 3);
    let (count, tick) = vote(&up, &[2, 3]);
    assert_eq!(count, 3);
    wait_until("the vote is archived", || archived(&up.config) >= tick);
    assert!(!History::of(&up.config).unwrap().checkpoints().unwrap().is_empty());
    up.stop(Signal::KILL);

    copy(&top.join("show/keys"), &top.join("new/show/keys"));
    succeed(top, "restore --store show/history --data new/show");
    let up = Up::start(&top.join("new"), 3);
    assert_eq!(vote(&up, &[3, 4]).0, 4);

    operate(&up.config, "rules load ../../sleeper.wasm").unwrap();
    operate(&up.config, "cue rules.wake").unwrap();
    let status = || String::from_utf8(quayside(top, "status --config new/show/cluster.toml").stdout).unwrap();
    run(async {
        // Eight may burn all of their fuel for ever.
        let mut crowd = Vec::new();
        for player in 10..20 {
            crowd.push(up.join_as(player).await.unwrap());
        }
        wait_until("the rules are halted", || status().contains("HALTED"));
        let operator = Operator::new(up.config.clone()).unwrap();
        let says_so = |director| {
            let metrics =
                operator.monitors.ask(director, &operator.token, "GET /metrics").unwrap_or_default();
            String::from_utf8_lossy(&metrics)
                .lines()
                .any(|it| it.starts_with("quayside_rules_halted") && it.ends_with(" 1"))
        };
        wait_until("a metric says so", || up.config.layout.directors().any(says_so));
        let is_refused =
            || operate(&up.config, "cue rules.wake").is_err_and(|why| why.contains("are halted"));
        wait_until("a cue for them is refused", is_refused);
    });
    operate(&up.config, "rules unload").unwrap();
    wait_until("there are none", || {
        Some(status()).is_some_and(|it| it.contains("is final") && !it.contains("rules"))
    });
    up.stop(Signal::INT);
    for line in ["replay show", "replay new/show --pieces 2"] {
        succeed(top, line);
    }
}

#[test]
fn a_tickets_reward_reaches_the_rules_and_their_event_reaches_the_feed() {
    // It keeps the reward as its memo, and emits that.
    let echo = r#"(module (memory 1) (func (export "show")) (func (export "body")
      (i32.store (i32.const 1084) (i32.or (i32.load (i32.const 1084)) (i32.load (i32.const 1076))))
      (i32.store (i32.const 1108) (i32.load (i32.const 1084)))))"#;
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (top, up) = (top.path(), Up::start(top.path(), 2));
    fs::write(top.join("echo.wasm"), wat::parse_str(echo).unwrap()).unwrap();
    operate(&up.config, "rules load ../echo.wasm").unwrap();
    let ticket = quayside(top, "ticket --config show/cluster.toml --player 7 --reward 99").stdout;
    run(async {
        let (first, _) = up.join_as(1).await.unwrap();
        board_from(&first, Tick::OPENING, |_| true).await;
        let winner = up.join_with(String::from_utf8(ticket).unwrap().trim()).await.unwrap();
        board_from(&winner, Tick::OPENING, |_| true).await;
        let tick = winner.board().unwrap().tick + 60;
        wait_until("the event is archived", || archived(&up.config) >= tick);
    });
    up.stop(Signal::INT);
    let feed = String::from_utf8(quayside(top, "replay show --events").stdout).unwrap();
    let events = feed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let emitted = Vec::from_iter(events.filter(|it| it["kind"] == "show"));
    assert!(
        !emitted.is_empty() && emitted.iter().all(|it| it["player"] == "7" && it["event"] == 99),
        "{feed}"
    );
}

#[test]
fn a_reward_that_comes_before_any_rules_is_hidden_and_outlives_a_kill_an_upgrade_and_a_restore() {
    let adds_up = r#"(module (memory 1) (func (export "show")) (func (export "body")
      (i32.store (i32.const 1084) (i32.add (i32.load (i32.const 1084)) (i32.load (i32.const 1076))))))"#;
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (top, up) = (top.path(), Up::start(top.path(), 2));
    fs::write(top.join("adds.wasm"), wat::parse_str(adds_up).unwrap()).unwrap();
    let ticket = quayside(top, "ticket --config show/cluster.toml --player 7 --reward 99").stdout;
    let ticket = String::from_utf8(ticket).unwrap();
    let look = |up: &Up, has_rules: bool| {
        run(async {
            let (mut client, body) = up.join_as(7).await.unwrap();
            if has_rules {
                operate(&up.config, "rules load ../../adds.wasm").unwrap();
                board_from(&client, Tick::OPENING, |_| true).await;
            }
            let after = client.board().map_or(Tick::OPENING, |it| it.tick + 5);
            loop {
                if let Answer::Accepted(tick) = client.say(1).await.unwrap()
                    && tick > after
                {
                    return (final_state(&mut client, body, tick).await, tick);
                }
            }
        })
    };
    run(async {
        let mut winner = up.join_with(ticket.trim()).await.unwrap();
        while !matches!(winner.next().await.unwrap(), Update::Connected { .. }) {}
    });
    let (first, tick) = look(&up, false);
    assert_eq!(first.reward(), 0);
    wait_until("the join is archived", || archived(&up.config) >= tick);
    up.stop(Signal::KILL);
    succeed(top, "upgrade --data show --shards 2");
    let up = Up::start(top, 3);
    let (_, tick) = look(&up, false);
    wait_until("the new generation is archived", || archived(&up.config) >= tick);
    up.stop(Signal::KILL);
    copy(&top.join("show/keys"), &top.join("new/show/keys"));
    succeed(top, "restore --store show/history --data new/show");
    let up = Up::start(&top.join("new"), 3);
    let (last, tick) = look(&up, true);
    assert_eq!((last.id, last.memo().own), (first.id, 99));
    wait_until("that is archived", || archived(&up.config) >= tick);
    up.stop(Signal::INT);
    succeed(top, "replay new/show --pieces 2");
}

#[test]
fn a_memo_and_a_reward_outlast_leaving_a_kill_an_upgrade_and_a_restore() {
    let adds_words_and_rewards = r#"(module (memory 1) (func (export "show")) (func (export "body")
      (i32.store (i32.const 1084) (i32.add (i32.load (i32.const 1084))
        (i32.add (i32.load (i32.const 1072)) (i32.load (i32.const 1076)))))))"#;
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (top, up) = (top.path(), Up::start(top.path(), 2));
    fs::write(top.join("adds.wasm"), wat::parse_str(adds_words_and_rewards).unwrap()).unwrap();
    operate(&up.config, "rules load ../adds.wasm").unwrap();
    // The only player says 1, and leaves. Gives the body and the memo that they had, and a tick after they have gone.
    let visit = |up: &Up, reward: u32| {
        let line = format!("ticket --config cluster.toml --player 7 --reward {reward}");
        let ticket = String::from_utf8(quayside(up.config.path.parent().unwrap(), &line).stdout).unwrap();
        run(async {
            let mut client = up.join_with(ticket.trim()).await.unwrap();
            let body = loop {
                if let Update::Connected { body, .. } = client.next().await.unwrap() {
                    break body;
                }
            };
            while client.board().is_none_or(|board| board.module == 0) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            let tick = loop {
                if let Answer::Accepted(tick) = client.say(1).await.unwrap() {
                    break tick + 6;
                }
            };
            let memo = final_state(&mut client, body, tick).await.memo().own;
            client.leave().await.unwrap();
            (body.0, memo)
        })
    };
    let archive_all = |up: &Up| {
        let kept = Operator::new(up.config.clone()).unwrap().cluster_state().unwrap().kept.tick;
        wait_until("the leave is archived", || archived(&up.config) >= kept + 90);
    };
    assert_eq!([100, 100, 1000].map(|reward| visit(&up, reward)), [(1, 101), (2, 102), (3, 1103)]);
    up.stop(Signal::KILL);

    succeed(top, "upgrade --data show --shards 2");
    let up = Up::start(top, 3);
    assert_eq!(visit(&up, 100), (4, 1104));
    archive_all(&up);
    up.stop(Signal::KILL);

    copy(&top.join("show/keys"), &top.join("new/show/keys"));
    succeed(top, "restore --store show/history --data new/show");
    let up = Up::start(&top.join("new"), 3);
    assert!(matches!(visit(&up, 1000), (5.., 1105)));
    archive_all(&up);
    up.stop(Signal::INT);
    succeed(top, "replay new/show --pieces 2");
}

/// Runs the program as systemd does under `MemoryDenyWriteExecute=yes`. It takes Linux 6.3.
fn hardened(folder: &Path, line: &str) -> Command {
    let deny = "import ctypes, os, sys\n\
                if ctypes.CDLL(None).prctl(65, *map(ctypes.c_ulong, [1, 0, 0, 0])) == 0: os.execv(sys.argv[1], sys.argv[1:])";
    let mut command = Command::new("python3");
    command.current_dir(folder).args(["-c", deny, PROGRAM]).args(line.split(' '));
    command
}

#[test]
fn a_machine_that_forbids_executable_memory_makes_no_tick_final_and_every_command_says_why() {
    const WHY: &str = "this machine cannot run the show's rules";
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let top = top.path();
    if hardened(top, "--version").output().unwrap().stdout.is_empty() {
        return println!("SKIPPED: this kernel cannot forbid executable memory");
    }
    write_modules(top);
    let up = Up::start(top, 2);
    for call in ["rules load ../games.wasm", "cue rules.glow 1", "cue rules.vote 1"] {
        operate(&up.config, call).unwrap();
    }
    let ((_, tick), config) = (vote(&up, &[1]), up.config.clone());
    wait_until("the vote is archived", || archived(&config) >= tick);
    up.stop(Signal::KILL);
    for line in [
        "rules try games.wasm scenario.toml",
        "replay show",
        "replay show --events",
        "upgrade --data show --shards 2",
    ] {
        let output = hardened(top, line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(WHY), "{line}: {said}");
    }

    let mut command = hardened(top, &format!("up --nodes 2 --data {}", top.join("show").display()));
    let up = Up::of(Child::spawn(&mut command, &top.join("up.log")).unwrap(), config.clone());
    let operator = Operator::new(config.clone()).unwrap();
    let says_why = |part| operator.status(part).is_ok_and(|it| it.cannot_run_rules.is_some());
    wait_until("every director says why", || config.layout.directors().all(says_why));
    let status = quayside(top, "status --config show/cluster.toml");
    assert!(!status.status.success() && String::from_utf8_lossy(&status.stdout).contains(WHY));
    assert!(config.layout.directors().all(|it| operator.status(it).unwrap().tick.is_none()));
    assert!(fs::read_to_string(top.join("show/logs/director-0.log")).unwrap().contains(WHY));
    up.stop(Signal::KILL);

    let up = Up::start(top, 2);
    let (count, tick) = vote(&up, &[2]);
    wait_until("the second vote is archived", || archived(&config) >= tick);
    up.stop(Signal::INT);
    assert_eq!(count, 2);
    succeed(top, "replay show");
}

#[test]
fn a_rehearsal_plays_a_scenarios_rules_through_kills_and_counts_their_calls() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    write_modules(folder.path());
    let output = quayside(folder.path(), "rehearse scenario.toml --nodes 4 --out run");
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let report: Value =
        serde_json::from_slice(&fs::read(folder.path().join("run/report.json")).expect(&said)).unwrap();
    for promise in SAFETY {
        assert_eq!(report["violations"][promise], 0, "{promise} was broken:\n{said}");
    }
    assert!(report["rules"]["calls"].as_u64() > Some(0) && report["rules"]["traps"] == 0, "{said}");
}

#[test]
fn trying_a_module_says_what_it_cost_and_where_it_trapped() {
    let folder = tempfile::tempdir().unwrap();
    write_modules(folder.path());
    assert!(succeed(folder.path(), "rules try games.wasm scenario.toml").contains("0 traps"));
    let output = quayside(folder.path(), "rules try sleeper.wasm scenario.toml");
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.code() == Some(1) && said.contains("ran out of fuel, in `spin`"), "{said}");
    assert_eq!(quayside(folder.path(), "rules try scenario.toml scenario.toml").status.code(), Some(2));
}
