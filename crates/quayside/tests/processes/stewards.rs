//! Stewards and ticket keys, on real processes and through the command line.

use std::fs;
use std::path::Path;

use quayside_client::{Client, Error};
use quayside_host::{Config, keys};
use quayside_operations::launcher::Signal;
use quayside_server::Operator;
use quayside_server::api::ApiClient;
use quayside_store::archive::History;
use quayside_wire::{Area, PlayerId, Profile, Reason, Ticket, TicketIssuer, Time};
use quayside_world::{PlayerRole, Tick, metres};
use serde_json::Value;

use crate::faults::SAFETY;
use crate::generations::{run, succeed};
use crate::operator::operate;
use crate::players::{with_nodes, with_venue};
use crate::up::{Up, act, final_state};
use crate::worlds::{archived, copy};
use crate::{quayside, take_turn, wait_until};

/// A folder with what a steward is given: the cluster's file, the authority's certificate, and a token.
fn appoint(up: &Up, folder: &Path) -> Config {
    let theirs = Config { path: folder.join("cluster.toml"), ..up.config.clone() };
    fs::create_dir_all(theirs.keys_folder()).unwrap();
    theirs.save().unwrap();
    fs::copy(up.config.keys_folder().join("authority.pem"), theirs.keys_folder().join("authority.pem"))
        .unwrap();
    fs::write(folder.join("ada.token"), operate(&up.config, "appoint ada").unwrap()).unwrap();
    theirs
}

pub async fn join(up: &Up, issuer: &TicketIssuer, player: u64, name: &str) -> Result<Client, Error> {
    let profile = Profile::new(PlayerRole::Fan, name, "").unwrap();
    let ticket =
        issuer.issue(&Ticket { profile, ..Ticket::new(PlayerId(player), Area::Anywhere, Time::NEVER) });
    up.join_with(&ticket).await
}

async fn ending(mut client: Client) -> Option<Reason> {
    loop {
        if let Err(error) = client.next().await {
            return reason(error);
        }
    }
}

pub fn reason(error: Error) -> Option<Reason> {
    if let Error::Ended { reason, .. } = error { Some(reason) } else { None }
}

fn is_banned(up: &Up, player: u64) -> bool {
    run(up.join_as(player)).err().is_some_and(|error| reason(error) == Some(Reason::Banned))
}

#[test]
fn a_steward_finds_moves_removes_and_bans_and_the_ban_outlives_a_kill_and_a_restore() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    let (theirs, issuer) = (appoint(&up, &top.path().join("ada")), keys::ticket_issuer(&up.config).unwrap());
    let steward = |call: &str| operate(&theirs, &format!("--token ada.token {call}"));
    run(async {
        let _bystander = join(&up, &issuer, 8, "Grace").await.unwrap();
        drop(join(&up, &issuer, 7, "<b>Griefer</b>").await.unwrap());
        let found = steward("find GRIEF").unwrap();
        assert!(
            found.contains(" 7 ") && found.contains("<b>Griefer</b>") && !found.contains("Grace"),
            "{found}"
        );

        let (mut client, body) = up.join_as(7).await.unwrap();
        assert!(steward("move 7 moon").unwrap_err().contains("no such zone"));
        assert!(steward("move 9 pit").unwrap_err().contains("no body"));
        for (x, y) in [(5.0, 150.0), (190.0, 20.0)] {
            let said = steward(&format!("move 7 {x} {y}")).unwrap();
            let tick = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
            let place = final_state(&mut client, body, tick).await.place();
            assert!((metres(place.x) - x).hypot(metres(place.y) - y) < 1.0, "{place:?}");
        }
        act(&client).await;

        steward("remove 7").unwrap();
        assert_eq!(ending(client).await, Some(Reason::Removed));
        let (client, next_body) = up.join_as(7).await.unwrap();
        assert_ne!(next_body, body);
        steward("ban 7 --reason shoving").unwrap();
        assert_eq!(ending(client).await, Some(Reason::Banned));
    });
    assert!(is_banned(&up, 7) && !is_banned(&up, 8));
    up.stop(Signal::KILL);

    let up = Up::start(top.path(), 2);
    assert!(is_banned(&up, 7));
    let bans = operate(&up.config, "--token ../ada/ada.token bans").unwrap();
    let tick = Tick(bans.split(' ').nth(1).unwrap().parse().unwrap());
    wait_until("the ban is in history", || archived(&up.config) > tick);
    up.stop(Signal::INT);
    let calls = succeed(top.path(), "replay show --calls");
    assert!(
        calls.contains("ada: ban player 7 (shoving)") && calls.contains("ada: look for the name \"GRIEF\"")
    );
    succeed(top.path(), "replay show");

    succeed(top.path(), "restore --store show/history --data again/show");
    let up = Up::start(&top.path().join("again"), 2);
    assert!(is_banned(&up, 7));
    operate(&up.config, "unban 7").unwrap();
    wait_until("every gate has heard", || !is_banned(&up, 7));
    up.stop(Signal::INT);
}

#[test]
fn a_stewards_token_stops_nothing_and_is_worthless_once_they_are_dismissed() {
    with_venue(async |up| {
        let (folder, operator) = (tempfile::tempdir().unwrap(), Operator::new(up.config.clone()).unwrap());
        let theirs = appoint(up, folder.path());
        let steward = |call: &str| operate(&theirs, &format!("--token ada.token {call}"));
        let token = fs::read_to_string(folder.path().join("ada.token")).unwrap();
        for &part in up.config.parts.keys() {
            for line in ["POST /drain", "POST /leave", "GET /metrics"] {
                assert!(operator.monitors.ask(part, token.trim(), line).is_err(), "{line} at {part}");
            }
        }
        for call in ["appoint mallory", "dismiss ada", "close-doors"] {
            assert!(steward(call).unwrap_err().contains("only the operator"), "{call}");
        }
        assert!(steward(&format!("ban 7 --reason {}", "x".repeat(201))).unwrap_err().contains("200 bytes"));
        assert_eq!(steward("stewards").unwrap().trim(), "ada");

        operate(&up.config, "restart sim-1").unwrap();
        let calls = steward("calls").unwrap();
        assert!(
            calls.contains("ada: appoint the steward mallory [refused")
                && calls.contains("operator: restart sim-1")
        );
        operate(&up.config, "dismiss ada").unwrap();
        assert!(steward("ban 7").unwrap_err().contains("neither"));
        up.join_as(7).await.unwrap();
    });
}

/// Bug 199. An unban is confirmed only after a second, so every director is asked, and the later ones refuse the token.
#[test]
fn a_steward_who_is_dismissed_just_after_an_unban_is_not_told_that_it_was_refused() {
    with_venue(async |up| {
        let token = operate(&up.config, "appoint ada").unwrap();
        let steward = ApiClient::with_token(&up.config, token.trim()).unwrap();
        let operator = ApiClient::as_operator(&up.config).unwrap();
        operate(&up.config, "ban 7").unwrap();
        let unban = std::thread::spawn(move || steward.call::<Value>("DELETE", "bans/7", ""));
        while !unban.is_finished() && operator.call::<Vec<Value>>("GET", "bans", "").unwrap().len() == 1 {}
        operate(&up.config, "dismiss ada").unwrap();
        unban.join().unwrap().unwrap();
    });
}

#[test]
fn ticket_keys_are_rotated_while_players_play_and_a_dropped_key_ends_its_sessions() {
    with_venue(async |up| {
        let (old, new) = (keys::ticket_issuer(&up.config).unwrap(), TicketIssuer::from_secret([9; 32]));
        fs::write(up.config.beside("new.pub"), new.checker().to_pem()).unwrap();
        let is_refused = async |issuer, player| {
            join(up, issuer, player, "").await.err().is_some_and(|it| reason(it) == Some(Reason::BadTicket))
        };
        let stale = join(up, &old, 1, "").await.unwrap();
        assert!(is_refused(&new, 2).await);

        operate(&up.config, "ticket-keys keys/tickets.pub new.pub").unwrap();
        while is_refused(&new, 2).await {}
        assert!(!is_refused(&old, 3).await);
        let seated = join(up, &new, 6, "").await.unwrap();
        act(&stale).await;

        operate(&up.config, "ticket-keys new.pub").unwrap();
        while !is_refused(&old, 4).await {}
        assert!(!is_refused(&new, 5).await);
        act(&seated).await;
        let ending = stale.act(Default::default()).await.expect_err("a session has outlived its key");
        assert_eq!(reason(ending), Some(Reason::BadTicket));
    });
}

#[test]
fn a_restore_brings_back_no_ticket_key_or_steward_that_was_put_away_and_opens_no_door() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (up, again) = (Up::start(top.path(), 2), top.path().join("again"));
    let (stolen, new) = (keys::ticket_issuer(&up.config).unwrap(), TicketIssuer::from_secret([9; 32]));
    fs::write(up.config.beside("new.pub"), new.checker().to_pem()).unwrap();
    for call in ["appoint ada", "appoint eve", "dismiss eve", "ticket-keys new.pub", "close-doors"] {
        operate(&up.config, call).unwrap();
    }
    let calls = operate(&up.config, "calls").unwrap();
    let last = calls.lines().filter_map(|line| line.split(' ').nth(1)?.parse().ok()).max().unwrap();
    wait_until("they are in history", || archived(&up.config) > Tick(last));
    up.stop(Signal::KILL);

    // The second has only the first's opening to go by.
    copy(&top.path().join("show/keys"), &top.path().join("first/keys"));
    succeed(top.path(), "restore --store show/history --data first");
    copy(&top.path().join("show/keys"), &again.join("show/keys"));
    succeed(top.path(), "restore --store first/history --data again/show");
    let up = Up::start(&again, 2);
    assert_eq!(operate(&up.config, "stewards").unwrap().trim(), "ada");
    let refusal = |issuer| run(join(&up, issuer, 1, "")).err();
    assert_eq!(refusal(&stolen).and_then(reason), Some(Reason::BadTicket));
    assert!(refusal(&new).is_some_and(|it| it.to_string().contains("closed")));
    up.stop(Signal::INT);
}

#[test]
fn a_restore_takes_the_ticket_key_of_history_or_of_the_file_whichever_is_newer() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    let [set, later] = [8, 9].map(|secret| TicketIssuer::from_secret([secret; 32]).checker());
    fs::write(up.config.beside("set.pub"), set.to_pem()).unwrap();
    let said = operate(&up.config, "ticket-keys set.pub").unwrap();
    let tick = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
    wait_until("it is in history", || archived(&up.config) > tick);
    let config = up.config.clone();
    up.stop(Signal::KILL);

    let restored = |name: &str, keys: &str| {
        let folder = top.path().join(name);
        copy(&config.keys_folder(), &folder.join("keys"));
        Config { path: folder.join("cluster.toml"), keys: keys.into(), ..config.clone() }.save().unwrap();
        succeed(top.path(), &format!("restore --store show/history --data {name}"));
        History::in_folder(&folder.join("history"))
            .unwrap()
            .last_stretch()
            .unwrap()
            .opening
            .unwrap()
            .ticket_keys
    };
    assert_eq!(restored("plain", "keys"), [set.key_in_file()]);
    assert_eq!(restored("for-kubernetes", "/nowhere/quayside-keys"), [set.key_in_file()]);
    fs::write(config.keys_folder().join("tickets.pub"), later.to_pem()).unwrap();
    assert_eq!(restored("rotated-again", "keys"), [later.key_in_file()]);
}

/// Bug 150. No leader has started since the file was changed, so all is as a lost last call would have left it.
#[test]
fn a_restore_does_not_guess_whether_both_keys_hold_if_the_file_was_given_the_newer() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    let (config, new) = (up.config.clone(), TicketIssuer::from_secret([8; 32]).checker());
    fs::write(config.beside("new.pub"), new.to_pem()).unwrap();
    let said = operate(&config, "ticket-keys keys/tickets.pub new.pub").unwrap();
    let tick = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
    wait_until("it is in history", || archived(&config) > tick);
    up.stop(Signal::KILL);
    fs::write(config.keys_folder().join("tickets.pub"), new.to_pem()).unwrap();

    for (fate, keys) in [("keep", 2), ("drop", 1)] {
        copy(&config.keys_folder(), &top.path().join(fate).join("keys"));
        let line = format!("restore --store show/history --data {fate}");
        let guessed = quayside(top.path(), &line);
        assert_eq!(guessed.status.code(), Some(2), "a key in force is dropped");
        assert!(String::from_utf8_lossy(&guessed.stderr).contains("--older-key"), "{guessed:?}");
        succeed(top.path(), &format!("{line} --older-key {fate}"));
        let history = History::in_folder(&top.path().join(fate).join("history")).unwrap();
        let in_force = history.last_stretch().unwrap().opening.unwrap().ticket_keys;
        assert!(in_force.len() == keys && in_force.contains(&new.key_in_file()), "{fate}");
    }
}

#[test]
fn a_scenarios_bans_are_made_and_hold_against_new_tickets() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let scenario = "duration_s = 6\ncrowd = [{ name = 'all', count = 20, spawn = 'pit' }]\n\
                    call = [{ at_s = 2, do = 'ban', crowd = 'all', count = 5 }]";
    fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
    let said = quayside(folder.path(), "rehearse scenario.toml --nodes 2 --out run");
    let report: Value =
        serde_json::from_slice(&fs::read(folder.path().join("run/report.json")).unwrap()).unwrap();
    assert!(SAFETY.iter().all(|promise| report["violations"][promise] == 0), "{said:?}");
    // Were a ban not to hold, its player would be served until the end.
    assert!(report["show"]["ban_ms"]["max"].as_f64().unwrap() < 3900.0, "{said:?}");
}

#[test]
fn revoke_takes_back_the_stewards_and_ticket_keys_that_a_thief_has_left() {
    with_nodes(3, async |up| {
        let operate = |call: &str| operate(&up.config, call).unwrap();
        operate("revoke");
        let ours = operate("ticket-keys");
        let theirs = TicketIssuer::from_secret([9; 32]).checker().to_pem();
        fs::write(up.config.beside("thief.pub"), theirs).unwrap();
        operate("ticket-keys thief.pub");
        operate("appoint thief");
        assert_ne!(operate("ticket-keys"), ours);

        assert!(operate("revoke").contains("thief is dismissed"));
        assert_eq!((operate("ticket-keys"), operate("stewards").trim()), (ours, ""));
    });
}

#[test]
fn revoke_with_an_old_copy_of_the_keys_revives_no_retired_ticket_key() {
    with_nodes(3, async |up| {
        operate(&up.config, "revoke").unwrap();
        let ours = operate(&up.config, "ticket-keys").unwrap();
        let file = up.config.keys_folder().join(quayside_host::keys::TICKET_CHECKER);
        fs::write(file, TicketIssuer::from_secret([9; 32]).checker().to_pem()).unwrap();
        operate(&up.config, "appoint thief").unwrap();

        let said = operate(&up.config, "revoke").unwrap_err();
        assert!(said.contains("may have been retired"), "{said}");
        assert_eq!(operate(&up.config, "ticket-keys").unwrap(), ours);
        assert_eq!(operate(&up.config, "stewards").unwrap().trim(), "");
    });
}

/// The fence is across the only straight way out.
#[test]
fn a_player_who_does_nothing_in_a_closed_zone_is_moved_out_and_the_replay_matches() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    run(async {
        let (mut client, body) = up.join().await;
        let said = operate(&up.config, "move 7 5 1").unwrap();
        let moved = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
        final_state(&mut client, body, moved).await;
        let venue = "size = [200, 160]\nblocks = []\n\
            [zones.corridor]\nrect = [0, 0, 200, 2]\nadmits = []\n\
            [zones.fence]\nrect = [0, 2, 20, 3]\nadmits = []";
        let operator = Operator::new(up.config.clone()).unwrap();
        let path = format!("venue?version={}", operator.venue().unwrap().1);
        operator.api.call::<Value>("PUT", &path, venue).unwrap();
        let waiting = final_state(&mut client, body, moved + 600).await.place();
        assert!(metres(waiting.y) < 2.0, "they found their own way to {waiting:?}");
        for seconds in 21.. {
            let place = final_state(&mut client, body, moved + 30 * seconds).await.place();
            if metres(place.y) > 2.0 {
                return assert!((20.0..22.0).contains(&metres(place.x)), "{place:?}");
            }
            assert!(seconds < 120, "they are still at {place:?}");
        }
    });
    up.stop(Signal::INT);
    succeed(top.path(), "replay show");
}

#[test]
fn a_restore_that_was_killed_just_before_its_opening_can_be_run_again_at_once() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    let banned = operate(&up.config, "ban 7").unwrap();
    let tick = Tick(banned.split(' ').nth(1).unwrap().parse().unwrap());
    wait_until("the ban is in history", || archived(&up.config) > tick);
    up.stop(Signal::INT);
    // A later tick is chosen every second, so one try alone might meet no earlier checkpoint.
    for nth in 0..3 {
        succeed(top.path(), &format!("restore --store show/history --data killed-{nth} --take-over"));
        let openings = fs::read_dir(top.path().join("show/history/openings")).unwrap();
        fs::remove_file(openings.map(|it| it.unwrap().path()).max().unwrap()).unwrap();
    }
    succeed(top.path(), "restore --store show/history --data again/show --take-over");
    let up = Up::start(&top.path().join("again"), 2);
    assert!(is_banned(&up, 7) && !is_banned(&up, 8));
    let tick = Operator::new(up.config.clone()).unwrap().cluster_state().unwrap().kept.tick;
    wait_until("history goes on", || archived(&up.config) > tick);
    up.stop(Signal::INT);
    succeed(top.path(), "replay again/show");
}
