//! A studio's backend reads the feed of events.

use quayside_operations::launcher::Signal;
use quayside_server::api::ApiClient;
use quayside_server::api::replies::Player;
use quayside_server::ask::Refused;
use serde_json::Value;

use crate::generations::{run, succeed};
use crate::players::signal_parts;
use crate::up::Up;
use crate::worlds::copy;
use crate::{take_turn, wait_until};

/// It keeps only the first event of each page, as one would that is killed again and again.
#[derive(Default)]
struct Reader {
    events: Vec<Value>,
    after: String,
}

impl Reader {
    fn ask(&self, up: &Up) -> anyhow::Result<Value> {
        ApiClient::as_operator(&up.config)?.call("GET", &format!("events?limit=3&after={}", self.after), "")
    }

    fn read_until(&mut self, up: &Up, is_awaited: impl Fn(&Value) -> bool) {
        wait_until("the feed has an event", || {
            match self.ask(up) {
                Ok(page) => {
                    let first = page["events"].get(0);
                    self.after = first.map_or(&page["next"], |it| &it["cursor"]).as_str().unwrap().into();
                    self.events.extend(first.cloned());
                }
                Err(error) => assert!(!error.is::<Refused>(), "{error}"),
            }
            self.events.iter().any(&is_awaited)
        });
    }
}

fn that(player: &str, kind: &str) -> impl Fn(&Value) -> bool {
    move |event| event["kind"] == kind && event["player"] == player
}

fn visit(up: &Up, player: u64) {
    run(async {
        let (client, _) = up.join_as(player).await.unwrap();
        client.leave().await.unwrap();
    });
}

#[test]
fn a_reader_ends_with_the_replays_events_through_kills_an_upgrade_and_a_restore() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, mut reader) = (top.path(), Reader::default());
    let up = Up::start(folder, 2);
    let api = ApiClient::as_operator(&up.config).unwrap();
    let stayers = run(async { [up.join_as(9).await.unwrap(), up.join_as(5).await.unwrap()] });
    let listed = |query: &str| api.call::<Vec<Player>>("GET", query, "").unwrap_or_default();
    wait_until("both are listed", || listed("players").len() == 2);
    let [first, second] = <[Player; 2]>::try_from(listed("players")).unwrap();
    assert!(
        matches!([&*first.player, &*second.player], ["5", "9"] | ["9", "5"]) && first.number < second.number
    );
    let rest = listed(&format!("players?from={}", first.number.parse::<u64>().unwrap() + 1));
    assert_eq!(Vec::from_iter(rest.into_iter().map(|it| it.player)), [second.player]);
    wait_until("9 is banned", || api.call::<Value>("PUT", "bans/9", "").is_ok());
    reader.read_until(&up, that("9", "left"));
    wait_until("5 is moved", || api.call::<Value>("POST", "players/5/move", r#"{"to": "pit"}"#).is_ok());
    reader.read_until(&up, |it| it["zone"] == "pit" && it["player"] == "5");
    signal_parts(&up, "archive-", "KILL");
    signal_parts(&up, "director-0", "KILL");
    visit(&up, 1);
    reader.read_until(&up, that("1", "joined"));
    up.stop(Signal::INT);
    drop(stayers);

    succeed(folder, "upgrade --data show --shards 2");
    let up = Up::start(folder, 2);
    visit(&up, 2);
    reader.read_until(&up, that("2", "left"));
    up.stop(Signal::INT);
    copy(&folder.join("show/history"), &folder.join("backup"));
    let up = Up::start(folder, 2);
    // A stopped cluster's last seconds reach the store only now, so this one's visit is well after the backup's end.
    visit(&up, 3);
    reader.read_until(&up, that("3", "left"));
    up.stop(Signal::INT);

    succeed(folder, "restore --store backup --data restored/show");
    let up = Up::start(&folder.join("restored"), 2);
    let mut refusal = None;
    wait_until("the reader is told of the restore", || {
        refusal = reader.ask(&up).expect_err("it was given a page").downcast::<Refused>().ok();
        refusal.is_some()
    });
    let (refusal, known) = (refusal.unwrap(), reader.events.len());
    assert_eq!(refusal.status, 410);
    reader.after =
        serde_json::from_str::<Value>(&refusal.to_string()).unwrap()["next"].as_str().unwrap().into();
    reader.events.retain(|it| it["cursor"].as_str() <= Some(&reader.after));
    assert!(reader.events.len() < known);
    visit(&up, 4);
    reader.read_until(&up, that("4", "left"));
    up.stop(Signal::INT);

    let replayed = succeed(folder, "replay restored/show --events");
    let replayed = Vec::from_iter(replayed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(reader.events, replayed[..reader.events.len()]);
    let of_kind = |kind| reader.events.iter().filter(move |it| it["kind"] == kind);
    assert_eq!(Vec::from_iter(of_kind("joined").map(|it| &it["player"])), ["9", "5", "1", "2", "4"]);
    assert_eq!(of_kind("generation").count(), 2);
    assert!(of_kind("call").any(|it| it["call"]["player"] == "9" && it["call"]["by"] == "operator"));
}
