use std::{fs, thread};

use quayside_client::Error;
use quayside_cluster::Address;
use quayside_host::Config;
use quayside_rehearsal::replay::{self, Projector};
use quayside_server::Operator;
use quayside_store::archive::History;
use quayside_wire::Turnaway;
use quayside_world::{Block, Bounds, Ground, Tick, metres, units};

use crate::players::{with_nodes, with_venue};
use crate::up::{Up, act, final_state};
use crate::{quayside, wait_until};

/// What it printed, if it succeeded, or else its complaint.
pub fn operate(config: &Config, call: &str) -> Result<String, String> {
    let output = quayside(config.path.parent().unwrap(), &format!("operate --config cluster.toml {call}"));
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn operator(up: &Up) -> Operator {
    Operator::new(up.config.clone()).unwrap()
}

/// A history's calls block, so they are made off the story's runtime.
fn with_history(up: &Up, read: impl FnOnce(History) + Send) {
    let config = &up.config;
    thread::scope(|scope| _ = scope.spawn(|| read(History::of(config).unwrap())));
}

#[test]
fn nothing_is_done_or_shown_without_the_operators_token() {
    with_venue(async |up| {
        let folder = tempfile::tempdir().unwrap();
        let forged = Config { path: folder.path().join("cluster.toml"), ..up.config.clone() };
        forged.save().unwrap();
        fs::create_dir(forged.keys_folder()).unwrap();
        fs::write(forged.keys_folder().join("operator.token"), "guess").unwrap();
        fs::copy(up.config.keys_folder().join("authority.pem"), forged.keys_folder().join("authority.pem"))
            .unwrap();
        for call in ["close-doors", "remove-barrier 0", "drain sim-0", "restart sim-0"] {
            let complaint = operate(&forged, call).unwrap_err();
            assert!(complaint.contains("operator.token"), "{call}: {complaint}");
        }

        let looks = ["notice", "surveys", "deposits", "diary?after=0"].map(|path| format!("GET /{path}"));
        let calls = ["drain", "leave"].map(|path| format!("POST /{path}"));
        for &part in up.config.parts.keys() {
            for request in looks.iter().chain(&calls) {
                let refusal = operator(up).monitors.ask(part, "", request).unwrap_err().to_string();
                assert!(refusal.contains("operator.token"), "{request}: {refusal}");
            }
        }

        up.join().await;
        let operator = operator(up);
        assert_eq!(*operator.cluster_state().unwrap().venue, up.config.venue);
        assert!(operator.ask_all(|part| !operator.status(part).unwrap().draining).into_values().all(|it| it));
    });
}

#[test]
fn closed_doors_refuse_newcomers_with_a_reason_and_let_those_inside_reconnect() {
    with_venue(async |up| {
        let (_, inside) = up.join().await;
        operate(&up.config, "close-doors").unwrap();
        let refused = up.join_as(8).await.err().unwrap();
        assert!(matches!(refused, Error::TurnedAway { reason: Turnaway::Closed, .. }), "{refused}");
        assert_eq!(up.join().await.1, inside);

        operate(&up.config, "open-doors").unwrap();
        assert_ne!(up.join_as(8).await.unwrap().1, inside);
    });
}

#[test]
fn a_barrier_moved_onto_a_player_is_in_the_log_and_the_replay_still_matches() {
    with_venue(async |up| {
        let operator = operator(up);
        let (mut client, body) = up.join().await;
        let standing = final_state(&mut client, body, Tick::OPENING).await;
        let [x, y] = [standing.place().x, standing.place().y].map(metres);
        let rect = [(x - 0.1).max(0.0), (y - 2.0).max(0.0), (x + 2.0).min(200.0), (y + 2.0).min(160.0)];

        assert!(operate(&up.config, "move-barrier 1 1 1 2 2").unwrap_err().contains("no block 1"));
        assert!(operate(&up.config, "add-barrier 1 1 1.01 2").unwrap_err().contains("thick"));
        assert!(operate(&up.config, "add-barrier 1 1 2 2 --height 0").unwrap_err().contains("above 0"));
        let path = format!("venue?version={}", operator.venue().unwrap().1);
        assert!(
            operator
                .api
                .call::<()>("PUT", &path, "size = [5, 5]\nzones = {}\nblocks = []")
                .unwrap_err()
                .to_string()
                .contains("another size or terrain")
        );

        operate(&up.config, "add-barrier 1 1 2 2 --height 1").unwrap();
        // A tick has one venue, so two changes within it would be logged as their sum.
        let acted = act(&client).await;
        final_state(&mut client, body, acted).await;
        operate(&up.config, &format!("move-barrier 1 {}", rect.map(|it| it.to_string()).join(" "))).unwrap();
        let barrier = Block { rect: Bounds::from_metres(rect), height: units(1.0), underside: 0 };
        let later = operator.cluster_state().unwrap().kept.tick + 120;
        let pushed = final_state(&mut client, body, later).await;
        let ground = Ground::new(&operator.cluster_state().unwrap().venue);
        assert!(ground.depth_in_solid(&standing) > units(0.1));
        assert!(ground.depth_in_solid(&pushed) < units(0.01), "the barrier is not solid");
        wait_until("it is archived", || operator.cluster_state().unwrap().archived > later + 120);

        with_history(up, |history| {
            let mut venues = Vec::new();
            let note = |step: replay::Step| venues.extend(step.entry.tick_events.venue.clone());
            let outcome = replay::replay(&history, replay::Options::default(), note).unwrap();
            assert_eq!((venues.len(), venues[2].blocks[1]), (3, barrier));
            assert_eq!((outcome.mismatches, outcome.ticks > later.0), (0, true));
        });
    });
}

#[test]
fn seeking_in_any_order_shows_what_a_replay_from_the_start_does() {
    with_venue(async |up| {
        let (operator, (client, _)) = (operator(up), up.join().await);
        while operator.cluster_state().unwrap().archived < Tick(420) {
            act(&client).await;
        }
        with_history(up, |history| {
            let mut digests = Vec::new();
            replay::replay(&history, Default::default(), |step| digests.push(step.world.digest())).unwrap();
            let mut projector = Projector::new(history).unwrap();
            for tick in [345, 345, 346, 299, 300, 1, 360, 59, 60, 400] {
                assert_eq!(
                    projector.show(Tick(tick)).unwrap().digest,
                    digests[tick as usize - 1],
                    "at {tick}"
                );
            }
        });
    });
}

#[test]
fn a_drained_node_leaves_the_assignment_until_it_is_restarted_and_the_last_two_cannot_be_drained() {
    with_nodes(3, async |up| {
        let (operator, (mut client, body)) = (operator(up), up.join().await);
        let lot = || operator.cluster_state().unwrap().assignment.by_lot[0].clone();
        let drained = lot().owner;
        operate(&up.config, &format!("drain sim-{}", drained.0)).unwrap();
        let acted = act(&client).await;
        final_state(&mut client, body, acted + 60).await;
        assert!(!lot().has(drained));
        assert!(operator.status(Address::Sim(drained)).unwrap().draining);

        let last = lot().owner;
        assert!(operate(&up.config, &format!("drain sim-{}", last.0)).unwrap_err().contains("too few"));
        operate(&up.config, &format!("restart sim-{}", drained.0)).unwrap();
        wait_until("it is back", || operator.status(Address::Sim(drained)).is_ok_and(|it| it.ready));
        operate(&up.config, &format!("drain sim-{}", last.0)).unwrap();
        assert!(lot().has(drained) && !lot().has(last));
    });
}

#[test]
fn drains_and_restarts_that_would_stop_the_show_are_refused_also_when_they_come_at_once() {
    with_nodes(3, async |up| {
        let (operator, config) = (operator(up), &up.config);
        let gates = Vec::from_iter(config.parts.keys().filter(|part| matches!(part, Address::Gate(_))));
        let together = std::sync::Barrier::new(gates.len());
        std::thread::scope(|scope| {
            for &&gate in &gates {
                let (operator, together) = (&operator, &together);
                scope.spawn(move || (together.wait(), operator.drain(gate).is_ok()));
            }
        });
        let is_drained = |&&gate: &&Address| operator.status(gate).is_ok_and(|it| it.draining);
        assert!(!gates.iter().all(is_drained), "every gate has been drained");

        // Another operator is about to restart control-0.
        let other = "control-0".parse().unwrap();
        wait_until("it is claimed", || operator.monitors.call(other, &operator.token, "/claim").is_ok());
        wait_until("control-1 votes", || {
            operator.status("control-1".parse().unwrap()).is_ok_and(|it| it.ready)
        });
        operator.monitors.call(other, &operator.token, "/claim").ok();
        assert!(operate(config, "restart control-1").is_err());
    });
}

#[test]
fn the_leader_of_a_sound_group_can_be_restarted() {
    with_nodes(3, async |up| {
        let operator = operator(up);
        for group in ["control", "shard0"] {
            let replicas = up.config.parts.keys().filter(|part| part.to_string().starts_with(group));
            let leads = |part: &&Address| operator.status(**part).is_ok_and(|it| it.leads);
            // On a busy computer a follower may really be behind, or not yet trusted.
            wait_until("its leader leaves", || {
                replicas.clone().find(leads).is_some_and(|&leader| operator.restart(leader).is_ok())
            });
        }
    });
}
