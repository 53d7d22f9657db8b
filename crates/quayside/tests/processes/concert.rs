//! A band, its cues and its audience.

use std::path::Path;
use std::process::Output;

use quayside_client::{Admission, Client, Error, Update};
use quayside_host::keys::certificate;
use quayside_operations::launcher::Signal;
use quayside_wire::{Cue, CueDraft, CueRefusal, Finding, PlayerId, Reason, Tier, Turnaway, View};
use quayside_world::{BodyId, Bounds, PlayerRole, Venue, Zone};

use crate::generations::succeed;
use crate::up::Up;
use crate::worlds::archived;
use crate::{PATIENCE, quayside, take_turn, wait_until};

const SET_LIST: &str = r#"
item = [
  { title = "One", length_s = 600, cues = [{ topic = "song", data = { bpm = 128 } }] },
  { title = "Two", length_s = 600, cues = [{ topic = "song", data = "two" }] },
]"#;

fn run(up: &Up, command: &str, rest: &str) -> Output {
    quayside(
        up.config.path.parent().unwrap(),
        &format!("{command} --config {} {rest}", up.config.path.display()),
    )
}

fn said(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn join_at(gates: &[&str], trust: &quayside_client::transport::Trust, ticket: &str) -> Client {
    loop {
        match Client::join(gates, trust, ticket.trim()).await {
            // A busy computer may shut the doors for a while.
            Err(Error::TurnedAway { retry_after, .. }) => tokio::time::sleep(retry_after).await,
            joined => break joined.unwrap(),
        }
    }
}

async fn join(up: &Up, ticket: &str) -> (Client, BodyId) {
    let (ticket, trust) = (said(run(up, "ticket", ticket)), certificate::trust(&up.config).unwrap());
    let gates = Vec::from_iter(up.config.gates().map(|(_, address)| address));
    let mut client = join_at(&gates, &trust, &ticket).await;
    let body =
        next(&mut client, |it| if let Update::Connected { body, .. } = it { Some(body) } else { None }).await;
    (client, body)
}

async fn next<T>(client: &mut Client, wanted: impl Fn(Update) -> Option<T>) -> T {
    loop {
        if let Some(found) = wanted(client.next().await.unwrap()) {
            return found;
        }
    }
}

async fn next_cue(client: &mut Client) -> Cue {
    next(client, |it| if let Update::Cue(cue) = it { Some(cue) } else { None }).await
}

async fn view_of(client: &mut Client, body: BodyId) -> View {
    let find = |views: Vec<View>| views.into_iter().find(|view| view.body == body);
    next(client, |it| if let Update::Scene { views, .. } = it { find(views) } else { None }).await
}

fn with_up<T>(folder: &Path, story: impl AsyncFnOnce(&Up) -> T) -> T {
    let up = Up::start(folder, 2);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let outcome = runtime.block_on(async { tokio::time::timeout(PATIENCE, story(&up)).await }).unwrap();
    up.stop(Signal::INT);
    outcome
}

#[test]
fn names_cues_and_a_running_set_list_reach_the_audience_and_outlast_a_restart_an_upgrade_and_a_restore() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let (song, singer) = with_up(folder.path(), async |up| {
        let (band, singer) = join(up, "--player 1 --role performer --name Nina --look hat --zone pit").await;
        let (mut fan, body) = join(up, "--player 2 --zone plaza").await;
        let [x, y, _] = view_of(&mut fan, body).await.metres();
        let (mut friend, friends_body) = join(up, "--player 3 --zone plaza --beside 2").await;
        let [near_x, near_y, _] = view_of(&mut friend, friends_body).await.metres();
        assert!((x - near_x).hypot(y - near_y) < 3.0, "{x}, {y} and {near_x}, {near_y}");
        friend.follow(&[PlayerId(2), PlayerId(99)]).unwrap();
        let following =
            next(&mut friend, |it| if let Update::Following(all) = it { Some(all) } else { None }).await;
        assert_eq!(following, [(PlayerId(2), Some(body)), (PlayerId(99), None)]);

        let jump = CueDraft { topic: "jump".into(), ..CueDraft::default() };
        assert_eq!(fan.cue(jump.clone()).await, Err(CueRefusal::NotAllowed.into()));
        for (command, rest, why) in [
            ("operate", format!("cue song {}", "x".repeat(401)), "at most 400"),
            ("operate", "cue song --tick 1".into(), "a second before"),
            ("operate", "set-list skip".into(), "no set list"),
            ("ticket", format!("--name {}", "x".repeat(49)), "48 bytes"),
        ] {
            let output = run(up, command, &rest);
            assert!(
                !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(why),
                "{output:?}"
            );
        }
        let number = band.cue(jump).await.unwrap();
        let first = next_cue(&mut fan).await;
        assert_eq!((number.0, first.number, first.by), (1, number, Some(singer)));

        for bad in ["[[item]", "item = []", "[[item]]\ntitle = 'Short'\nlength_s = 0.1"] {
            std::fs::write(up.config.path.with_file_name("bad.toml"), bad).unwrap();
            let output = run(up, "operate", "set-list run bad.toml");
            assert_eq!(output.status.code(), Some(2), "{output:?}");
            assert!(String::from_utf8_lossy(&output.stderr).contains("cannot run bad.toml"), "{output:?}");
        }
        std::fs::write(up.config.path.with_file_name("set.toml"), SET_LIST).unwrap();
        assert!(said(run(up, "operate", "set-list run set.toml")).contains("item 1 of 2"));
        let second = run(up, "operate", "set-list run set.toml");
        assert!(!second.status.success() && String::from_utf8_lossy(&second.stderr).contains("--replace"));
        (next_cue(&mut fan).await, singer)
    });
    assert_eq!(&*song.says.data, r#"{"bpm":128}"#);

    let mut earlier = with_up(folder.path(), async |up| {
        let (mut latecomer, _) = join(up, "--player 4").await;
        while next_cue(&mut latecomer).await != song {}
        let who = latecomer.who(singer).await.unwrap().unwrap().profile;
        assert_eq!((who.role, &*who.name, &*who.look), (PlayerRole::Performer, "Nina", "hat"));
        wait_until("the set list is in history", || archived(&up.config) > song.says.tick);
        latecomer
    });

    succeed(folder.path(), "restore --store show/history --data again/show");
    succeed(&folder.path().join("again"), "upgrade --data show --anew");
    with_up(&folder.path().join("again"), async |up| {
        let (ticket, trust) =
            (said(run(up, "ticket", "--player 4")), certificate::trust(&up.config).unwrap());
        let gates = Vec::from_iter(up.config.gates().map(|(_, address)| address.to_owned()));
        let admission = Admission { gates, trust, ticket: ticket.trim().into() };
        earlier.renew_with(move || Some(admission.clone())).unwrap();
        let ending = loop {
            if let Err(ending) = earlier.next().await {
                break ending;
            }
        };
        assert!(matches!(ending, Error::Ended { reason: Reason::ShownOut, .. }), "{ending:?}");
        let (mut back, _) = join(up, "--player 4").await;
        let first =
            next(&mut back, |it| matches!(it, Update::Cue(_) | Update::CueMoved(_)).then_some(it)).await;
        assert!(matches!(&first, Update::CueMoved(cue) if cue.number == song.number), "{first:?}");

        let (mut latecomer, _) = join(up, "--player 4").await;
        let again = next_cue(&mut latecomer).await;
        assert_eq!(CueDraft { tick: song.says.tick, ..again.says }, song.says);
        said(run(up, "operate", "set-list skip"));
        assert_eq!(&*next_cue(&mut latecomer).await.says.data, "");
        assert_eq!(&*next_cue(&mut latecomer).await.says.data, "two");
        assert!(
            said(run(up, "operate", "set-list run ../../show/set.toml --replace")).contains("item 1 of 2")
        );
    });
}

/// Goes on with the world of `folder`, which must be new, under other settings.
fn reconfigure(folder: &Path, edit: impl FnOnce(&mut quayside_host::Config)) {
    let up = Up::start(folder, 2);
    let mut config = up.config.clone();
    up.stop(Signal::INT);
    edit(&mut config);
    config.save().unwrap();
}

#[test]
fn performers_get_in_at_closed_doors_and_a_full_house_past_the_queue_and_fans_do_not() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    reconfigure(folder.path(), |config| config.capacity = Some(1));
    with_up(folder.path(), async |up| {
        let (gates, trust) =
            (Vec::from_iter(up.config.gates().map(|it| it.1)), certificate::trust(&up.config).unwrap());
        let ticket = |options: &str| said(run(up, "ticket", options)).trim().to_owned();
        let refusal = async || match Client::join(&gates, &trust, &ticket("--player 9 --priority 255")).await
        {
            Err(Error::TurnedAway { reason, .. }) => reason,
            other => panic!("a fan was not turned away: {:?}", other.err()),
        };
        let _inside = join(up, "--player 1").await;
        let mut waiting = Client::queue(&gates, &trust, &ticket("--player 2")).await.unwrap();
        assert_eq!(waiting.next().await.unwrap().place, 1);
        let _at_a_full_house = join(up, "--player 3 --role performer --zone stage").await;
        assert_eq!(refusal().await, Turnaway::Full);

        said(run(up, "operate", "close-doors"));
        let _at_closed_doors = join(up, "--player 4 --role performer --zone stage").await;
        let willing = Client::queue(&gates, &trust, &ticket("--player 5 --role performer")).await.unwrap();
        let _never_queued = willing.enter().await.unwrap();
        assert_eq!(refusal().await, Turnaway::Closed);
        assert!(said(run(up, "operate", "queue")).starts_with("1 in the queue"));
    });
}

#[test]
fn a_tickets_pass_lands_its_holder_in_their_zone_and_is_theirs_until_they_join_with_another() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let lounge = Bounds::from_metres([10.0, 100.0, 20.0, 110.0]);
    let mut venue = Venue::plaza();
    venue.zones.insert("lounge".into(), Zone { passes: 0b10, ..Zone::stage(lounge) });
    std::fs::write(folder.path().join("venue.toml"), venue.to_toml()).unwrap();
    let whereabouts = async |(client, body): &mut (Client, BodyId)| loop {
        // Scenes come faster than questions are answered, so those that have piled up are passed over.
        let (asked, mut tick) = (std::time::Instant::now(), Default::default());
        while client.start_of(tick).is_none_or(|start| start < asked) {
            let is_final = |it| {
                if let Update::Scene { tick, tier: Tier::Final { .. }, .. } = it { Some(tick) } else { None }
            };
            tick = next(client, is_final).await;
        }
        if let Finding::Found(_, state) = client.exact(tick, *body).await.unwrap() {
            break (lounge.contains(state.place()), state.ticket_passes().bits());
        }
    };
    with_up(folder.path(), async |up| {
        let (gates, trust) =
            (Vec::from_iter(up.config.gates().map(|it| it.1)), certificate::trust(&up.config).unwrap());
        let other_pass = said(run(up, "ticket", "--player 1 --zone lounge --pass pass1"));
        let refusal = Client::join(&gates, &trust, other_pass.trim()).await.err();
        assert!(
            matches!(refusal, Some(Error::TurnedAway { reason: Turnaway::NoSuchArea, .. })),
            "{refusal:?}"
        );
        assert!(String::from_utf8(run(up, "ticket", "--pass vip").stderr).unwrap().contains("pass1"));

        let mut fan = join(up, "--player 2 --zone pit").await;
        assert_eq!(whereabouts(&mut fan).await, (false, 0));
        assert!(!run(up, "operate", "move 2 lounge").status.success());
        let mut vip = join(up, "--player 2 --zone lounge --pass pass2 --pass pass4").await;
        assert_eq!(whereabouts(&mut vip).await, (true, 0b1010));
        for (zone, is_in) in [("pit", false), ("lounge", true)] {
            said(run(up, "operate", &format!("move 2 {zone}")));
            while whereabouts(&mut vip).await != (is_in, 0b1010) {}
        }
        let mut fan = join(up, "--player 2 --zone pit").await;
        assert_eq!(whereabouts(&mut fan).await, (false, 0));
    });
}

#[test]
fn a_performers_stream_reaches_a_fan_and_a_spectator_at_each_gate() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    with_up(folder.path(), async |up| {
        let (singer, body) = join(up, "--player 1 --role performer --zone stage").await;
        let trust = certificate::trust(&up.config).unwrap();
        assert!(up.config.gates().count() > 1);
        for (nth, (_, gate)) in up.config.gates().enumerate() {
            for (player, role) in [(10 + nth, "fan"), (20 + nth, "spectator")] {
                let ticket = said(run(up, "ticket", &format!("--player {player} --role {role}")));
                let mut viewer = join_at(&[gate], &trust, &ticket).await;
                assert_eq!(viewer.stream(&[1]), Err(quayside_wire::CannotStream::NotAllowed));
                let sample = loop {
                    singer.stream(&[player as u8; 256]).unwrap();
                    match viewer.next().await.unwrap() {
                        Update::Sample(sample) if sample.bytes[0] == player as u8 => break sample,
                        _ => {}
                    }
                };
                assert_eq!((sample.body, &*sample.bytes), (body, &[player as u8; 256][..]));
            }
        }
    });
}
