//! Players' ids as login services write them, through the command line, the API and the client.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use quayside_client::{Client, Error, Update};
use quayside_operations::launcher::Signal;
use quayside_server::api::ApiClient;
use quayside_server::api::replies::Player;
use quayside_store::feed::record::Record;
use quayside_wire::{PlayerId, Reason};
use quayside_world::{BodyId, Tick, metres};

use crate::generations::{run, succeed};
use crate::stewards::reason;
use crate::up::{Up, act, final_state};
use crate::worlds::archived;
use crate::{PROGRAM, take_turn, wait_until};

const ADA: &str = "ada+gigs@example.com";
const NEVER_CAME: &str = "auth0|a/b?c%41";

fn command(up: &Up, name: &str, words: &[&str]) -> String {
    let output =
        Command::new(PROGRAM).args([name, "--config"]).arg(&up.config.path).args(words).output().unwrap();
    assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn join(up: &Up, id: &str, more: &[&str]) -> Result<(Client, BodyId), Error> {
    let mut client = up.join_with(&command(up, "ticket", &[&["--player", id], more].concat())).await?;
    loop {
        if let Update::Connected { body, .. } = client.next().await? {
            return Ok((client, body));
        }
    }
}

fn is_banned(up: &Up, id: &str) -> bool {
    run(join(up, id, &[])).err().and_then(reason) == Some(Reason::Banned)
}

fn api(up: &Up) -> ApiClient {
    ApiClient::as_operator(&up.config).unwrap()
}

#[test]
fn each_id_is_a_player_of_its_own_whom_friends_follow_and_only_stewards_can_name() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (up, longest) = (Up::start(top.path(), 2), "語".repeat(85));
    run(async {
        let (mut ada, her_body) = join(&up, ADA, &["--name", "Ada", "--may-find-all"]).await.unwrap();
        let hers = ada.number_of(ADA).await.unwrap();
        let (mut bodies, mut numbers) = (BTreeSet::from([her_body]), BTreeSet::from([hers]));
        let uuid = "123e4567-e89b-42d3-a456-426614174000";
        for id in
            ["7", "007", uuid, "110169484474386276334", "..", "a\n\x1b[2J", &longest, &hers.0.to_string()]
        {
            let (_client, body) = join(&up, id, &[]).await.unwrap();
            let person = ada.who(body).await.unwrap().unwrap();
            assert!(bodies.insert(body) && numbers.insert(person.player), "{id}");
            assert_eq!((ada.number_of(id).await, person.profile.login), (Ok(person.player), None));
            let found: Vec<Player> =
                api(&up).call("GET", &format!("players?number={}", person.player.0), "").unwrap();
            assert_eq!((found[0].player.as_str(), found[0].body), (id, body.0));
            let said = command(&up, "operate", &["remove", id]);
            let shown = if id.contains('\n') { r"$'a\n\x1b[2J'" } else { id };
            assert!(said.contains(&format!("player {shown}")) && !said.contains("no body"), "{said}");
        }
        assert!(!numbers.contains(&PlayerId(7)) && command(&up, "operate", &["find", "ada"]).contains(ADA));

        let moved = command(&up, "operate", &["move", ADA, "5", "150"]);
        let moved = Tick(moved.split(' ').nth(1).unwrap().parse().unwrap());
        let there = final_state(&mut ada, her_body, moved).await.place();
        let (mut friend, body) = join(&up, &longest.replace('語', "友"), &["--beside", ADA]).await.unwrap();
        let here = final_state(&mut friend, body, Tick::OPENING).await.place();
        assert!(metres(here.x - there.x).hypot(metres(here.y - there.y)) < 5.0, "{here:?} {there:?}");
        friend.follow(&[friend.number_of(ADA).await.unwrap()]).unwrap();
        while friend.next().await.unwrap() != Update::Following(vec![(hers, Some(her_body))]) {}

        let refusal = up.join_with(&"x".repeat(100_000)).await.err().unwrap();
        assert!(refusal.to_string().contains("longer than 900 bytes"), "{refusal}");
    });
    up.stop(Signal::INT);
}

/// Whom the gate says that these are.
async fn bodies_of(client: &mut Client, friends: &[PlayerId]) -> Vec<Option<BodyId>> {
    client.follow(friends).unwrap();
    loop {
        if let Update::Following(all) = client.next().await.unwrap() {
            return all.into_iter().map(|(_, body)| body).collect();
        }
    }
}

#[test]
fn a_fan_who_guesses_an_id_does_not_find_its_player_unless_their_ticket_lets_them() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    run(async {
        for (nth, id) in [ADA, "7"].into_iter().enumerate() {
            let (hers, body) = join(&up, id, &[]).await.unwrap();
            let number = hers.number_of(id).await.unwrap();
            let guess = ["--may-find", "somebody else"];
            let (mut eve, _) = join(&up, &format!("eve {nth}"), &guess).await.unwrap();
            assert_eq!(eve.number_of(id).await, Ok(PlayerId::WITHHELD), "{id}");
            assert_eq!(eve.who(body).await.unwrap().unwrap().player, number);
            assert_eq!(bodies_of(&mut eve, &[PlayerId(7), number]).await, [None, Some(body)], "{id}");

            let (mut friend, _) = join(&up, &format!("friend {nth}"), &["--may-find", id]).await.unwrap();
            assert_eq!(friend.number_of(id).await, Ok(number));
            let by_id = Some(body).filter(|_| id == "7");
            assert_eq!(bodies_of(&mut friend, &[PlayerId(7), number]).await, [by_id, Some(body)], "{id}");
        }
    });
    up.stop(Signal::INT);
}

#[test]
fn a_friend_whose_id_looks_like_a_number_is_found_by_either() {
    const ID: &str = "17300000000000000005";
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    run(async {
        let (mut ada, her_body) = join(&up, ID, &[]).await.unwrap();
        let number = ada.number_of(ID).await.unwrap().0.to_string();
        let moved = command(&up, "operate", &["move", ID, "5", "150"]);
        let moved = Tick(moved.split(' ').nth(1).unwrap().parse().unwrap());
        let there = final_state(&mut ada, her_body, moved).await.place();
        for (id, option, beside) in [("1", "--beside", ID), ("2", "--beside-number", &number)] {
            let (mut friend, body) = join(&up, id, &[option, beside]).await.unwrap();
            let here = final_state(&mut friend, body, Tick::OPENING).await.place();
            assert!(metres(here.x - there.x).hypot(metres(here.y - there.y)) < 5.0, "{beside}: {here:?}");
        }
    });
    up.stop(Signal::INT);
}

#[test]
fn the_id_that_find_shows_bans_that_player() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    for (id, name) in
        [("o'brien@example.com", "Ann"), (r"CORP\ada", "Bob"), ("-NxQ3_f", "Cy"), ("-h7Kq", "Di")]
    {
        run(join(&up, id, &["--name", name])).unwrap();
        let find = || command(&up, "operate", &["find", name]);
        wait_until("they are found", || find().contains(name));
        let found = find();
        let shown = found.lines().nth(1).unwrap().split_whitespace().next().unwrap();
        command(&up, "operate", &["ban", "--reason", "shoving", shown]);
        assert!(is_banned(&up, id), "{found}");
        command(&up, "operate", &["unban", shown]);
    }
    assert!(command(&up, "operate", &["bans"]).contains("Nobody"));
    up.stop(Signal::INT);
}

#[test]
fn an_id_keeps_its_body_its_number_and_its_ban_through_an_upgrade_and_a_restore() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let visit = |up: Up| {
        let (body, number, acted) = run(async {
            let (ada, body) = join(&up, ADA, &[]).await.unwrap();
            (body, ada.number_of(ADA).await.unwrap(), act(&ada).await)
        });
        let found: Vec<Player> = api(&up).call("GET", &format!("players?body={}", body.0), "").unwrap();
        assert_eq!(found[0].player, ADA);
        assert!(is_banned(&up, NEVER_CAME) && command(&up, "operate", &["bans"]).contains(NEVER_CAME));
        wait_until("it is archived", || archived(&up.config) > acted);
        up.stop(Signal::INT);
        (body, number)
    };
    let start = |folder: &Path| Up::start(folder, 2);
    let up = start(top.path());
    let ban: Record = api(&up).call("PUT", "bans/auth0%7Ca%2Fb%3Fc%2541", "").unwrap();
    assert_eq!(ban.player.unwrap(), NEVER_CAME);
    let first = visit(up);

    succeed(top.path(), "restore --store show/history --data early/show");
    assert_eq!(visit(start(&top.path().join("early"))), first);
    succeed(top.path(), "upgrade --data show --shards 3");
    assert_eq!(visit(start(top.path())), first);
    succeed(top.path(), "restore --store show/history --data late/show");
    assert_eq!(visit(start(&top.path().join("late"))), first);
}
