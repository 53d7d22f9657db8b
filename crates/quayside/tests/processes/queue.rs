//! Real clients in the queue of a venue that holds one.

use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use quayside_client::{Client, Error, Waiting};
use quayside_host::Config;
use quayside_host::keys::certificate;
use quayside_operations::launcher::Signal;
use quayside_wire::{Reason, Turnaway};

use crate::players::signal_parts;
use crate::up::Up;
use crate::{PATIENCE, quayside, take_turn, wait_until};

fn run(config: &Config, command: &str, rest: &str) -> String {
    let output = quayside(config.path.parent().unwrap(), &format!("{command} --config cluster.toml {rest}"));
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

async fn queue(config: &Config, ticket_options: &str) -> Waiting {
    let gates = Vec::from_iter(config.gates().map(|(_, address)| address));
    Client::queue(&gates, &certificate::trust(config).unwrap(), &run(config, "ticket", ticket_options))
        .await
        .unwrap()
}

#[test]
fn places_outlive_a_kill_of_everything_and_go_by_priority_and_a_full_queue_says_so() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(folder.path(), 2);
    let mut config = up.config.clone();
    up.stop(Signal::INT);
    (config.capacity, config.queue) =
        (Some(1), Some(quayside_log::QueueLimits { longest: 3, ..Default::default() }));
    config.save().unwrap();
    let story = async {
        let up = Up::start(folder.path(), 2);
        assert!(run(&up.config, "operate", "close-doors").contains("closed"));
        assert!(run(&up.config, "operate", "queue --rate 5").contains("held to 5 a second"));
        let mut before = Vec::new();
        for (options, place) in [("--player 9", 1), ("--player 4", 2), ("--player 6 --priority 1", 1)] {
            let mut waiting = queue(&up.config, options).await;
            assert_eq!(waiting.next().await.unwrap().place, place);
            before.push(waiting);
        }
        let refusal = queue(&up.config, "--player 1").await.enter().await.err();
        assert!(
            matches!(refusal, Some(Error::TurnedAway { reason: Turnaway::QueueFull, .. })),
            "{refusal:?}"
        );
        wait_until("`status` tells of the queue", || {
            run(&up.config, "status", "--json").contains("\"queued\": 3")
        });
        up.stop(Signal::KILL);
        drop(before);

        let up = Up::start(folder.path(), 2);
        let mut back = Vec::new();
        for options in ["--player 4", "--player 9", "--player 6 --priority 1"] {
            let mut waiting = queue(&up.config, options).await;
            waiting.next().await.unwrap();
            back.push(waiting);
        }
        wait_until("all are back", || run(&up.config, "operate", "queue").starts_with("3 in the queue"));
        assert!(run(&up.config, "operate", "queue").contains("held to 5 a second"));
        run(&up.config, "operate", "open-doors");
        // Any other who got in would stay, and keep this one out.
        for waiting in back.into_iter().rev() {
            waiting.enter().await.unwrap().leave().await.unwrap();
        }
        assert_eq!(run(&up.config, "operate", "queue --any-rate").trim(), "Nobody is in the queue.");

        run(&up.config, "operate", "close-doors");
        let mut leaver = queue(&up.config, "--player 7").await;
        reach(&mut leaver, 1).await;
        let mut stayer = queue(&up.config, "--player 8").await;
        reach(&mut stayer, 2).await;
        leaver.leave().await.unwrap();
        let mut again = queue(&up.config, "--player 7").await;
        assert_eq!(again.next().await.unwrap().place, 2, "one who had left has their turn back");

        let ending = queue(&up.config, "--player 2 --valid-s 2").await.enter().await.err();
        assert!(
            matches!(&ending, Some(Error::Ended { reason: Reason::BadTicket, why }) if why.contains("expired")),
            "{ending:?}"
        );
        up.stop(Signal::INT);
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(3 * PATIENCE, story).await }).unwrap();
}

async fn reach(waiting: &mut Waiting, place: u32) {
    while waiting.next().await.unwrap().place != place {}
}

#[test]
fn those_who_are_told_to_hang_up_come_back_and_get_in_after_a_reload_and_a_kill_of_the_gates() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(folder.path(), 2);
    let mut config = up.config.clone();
    up.stop(Signal::INT);
    // So everyone from place 12 on hangs up.
    (config.capacity, config.queue) =
        (Some(1), Some(quayside_log::QueueLimits { sudden_pace: 1, ..Default::default() }));
    config.save().unwrap();
    let story = async {
        let up = Up::start(folder.path(), 2);
        run(&up.config, "operate", "close-doors");
        let mut line = Vec::new();
        for place in 1..=13 {
            let mut waiting = queue(&up.config, &format!("--player {place}")).await;
            reach(&mut waiting, place).await;
            line.push(waiting);
        }
        drop(line.remove(11));
        line.insert(11, queue(&up.config, "--player 12").await);
        reach(&mut line[11], 12).await;
        signal_parts(&up, "gate-", "KILL");
        run(&up.config, "operate", "open-doors");
        let visit = async |waiting: Waiting| waiting.enter().await.unwrap().leave().await.unwrap();
        tokio::task::JoinSet::from_iter(line.into_iter().map(visit)).join_all().await;
        wait_until("the queue is empty", || run(&up.config, "operate", "queue").starts_with("Nobody"));
        up.stop(Signal::INT);
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(3 * PATIENCE, story).await }).unwrap();
}

#[test]
fn a_turn_that_is_taken_at_a_gate_which_starts_in_an_outage_is_kept() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(folder.path(), 2);
    let story = async {
        run(&up.config, "operate", "close-doors");
        let (gates, trust) =
            (Vec::from_iter(up.config.gates().map(|it| it.1)), certificate::trust(&up.config).unwrap());
        let tickets = [2, 1].map(|player| run(&up.config, "ticket", &format!("--player {player}")));
        let listens = || TcpStream::connect(gates[0]).is_ok();
        signal_parts(&up, "control-", "STOP");
        signal_parts(&up, "gate-0", "STOP");
        let mut to_the_old_gate = TcpStream::connect(gates[0]).unwrap();
        signal_parts(&up, "gate-0", "KILL");
        let _ = to_the_old_gate.read(&mut [0]);
        wait_until("the gate listens again", listens);
        let mut first = Client::queue(&gates[..1], &trust, &tickets[0]).await.unwrap();
        tokio::time::sleep(Duration::from_secs(3)).await;
        let mut second = Client::queue(&gates[1..], &trust, &tickets[1]).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        signal_parts(&up, "control-", "CONT");
        reach(&mut second, 2).await;
        reach(&mut first, 1).await;
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, story).await }).unwrap();
    up.stop(Signal::INT);
}
