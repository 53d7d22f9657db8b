//! A show goes on across `upgrade` and `restore`, as its players and callers see it.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use quayside_client::transport::{self, ConnectionId, Hub, Route, Transport};
use quayside_client::{ConnectionAction, Event, Session};
use quayside_host::keys::certificate;
use quayside_host::{Config, keys};
use quayside_operations::launcher::Signal;
use quayside_server::Operator;
use quayside_store::archive::{History, Kind};
use quayside_wire::{Answer, Area, Cue, PlayerId, Reason, Seat, SessionId, Stamped, Ticket, Time};
use quayside_world::{Intent, Tick};

use crate::generations::succeed;
use crate::operator::operate;
use crate::up::Up;
use crate::worlds::{archived, copy};
use crate::{PATIENCE, take_turn, wait_until};

const DIAL_EVERY: Duration = Duration::from_millis(200);

/// A `Session` on one WebSocket at a time.
struct Player {
    session: Session,
    hub: Hub,
    gate: Route,
    line: Option<ConnectionId>,
    next_dial: Duration,
    origin: Instant,
    /// What comes is lost.
    is_deaf: bool,
    ended: Option<Reason>,
    answers: Vec<(Stamped, Answer)>,
    cues: Vec<Cue>,
    moved: Vec<Cue>,
}

impl Player {
    fn join(config: &Config) -> Player {
        let ticket = Ticket::new(PlayerId(1), Area::Anywhere, Time::NEVER);
        let mut player = Player {
            session: Session::new(&keys::ticket_issuer(config).unwrap().issue(&ticket), SessionId(1)),
            hub: Hub::dialling(&certificate::trust(config).unwrap()).unwrap(),
            gate: first_gate(config),
            line: None,
            next_dial: Duration::ZERO,
            origin: Instant::now(),
            is_deaf: false,
            ended: None,
            answers: Vec::new(),
            cues: Vec::new(),
            moved: Vec::new(),
        };
        player.have_an_input_accepted();
        player
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Player) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            assert!(
                began.elapsed() < PATIENCE,
                "waited in vain until {what}; the ending is {:?}",
                self.ended
            );
            self.turn();
        }
    }

    fn turn(&mut self) {
        let Player { session, hub, line, is_deaf, ended, answers, cues, moved, .. } = self;
        let (now, mut is_turned_away) = (self.origin.elapsed(), false);
        hub.receive(|id, event| match event {
            _ if Some(id) != *line => {}
            transport::Event::Opened => session.opened(now),
            transport::Event::Closed(_) => session.disconnected(),
            transport::Event::Message(..) if *is_deaf => {}
            transport::Event::Message(packet, _) => {
                let note = |event| match event {
                    Event::TurnedAway { .. } => is_turned_away = true,
                    Event::Ended { reason, .. } => *ended = Some(reason),
                    Event::Answered { input, answer } => answers.push((input, answer)),
                    Event::Cue(cue) => cues.push(cue),
                    Event::CueMoved(cue) => moved.push(cue),
                    _ => {}
                };
                session.receive(now, packet, note).unwrap();
            }
        });
        // A busy computer may shut the doors for a while.
        if is_turned_away {
            std::thread::sleep(DIAL_EVERY);
            session.join(now);
        }
        match (now >= self.next_dial).then(|| session.connection_action(now)).flatten() {
            Some(ConnectionAction::Dial) => {
                line.take().into_iter().for_each(|id| hub.abandon(id));
                (*line, self.next_dial) = (hub.dial(&self.gate, Transport::WebSocket).ok(), now + DIAL_EVERY);
            }
            Some(_) => session.standby_disconnected(),
            None => {}
        }
        let mut packet = Vec::new();
        while session.transmit(now, Seat(0), &mut packet) {
            line.iter().for_each(|&id| hub.send(id, &packet));
            packet.clear();
        }
        hub.flush();
        hub.wait(Duration::from_millis(5)).unwrap();
    }

    fn act(&mut self) -> Stamped {
        self.until("the player can act", |it| it.session.can_act(it.origin.elapsed()));
        self.session.act(self.origin.elapsed(), Intent::default()).unwrap().input
    }

    fn answer_to(&mut self, input: Stamped) -> Answer {
        let find = |it: &Player| it.answers.iter().find(|(asked, _)| *asked == input).map(|&(_, it)| it);
        self.until("an input has its answer", |it| find(it).is_some());
        find(self).unwrap()
    }

    fn have_an_input_accepted(&mut self) {
        wait_until("an input is accepted", || {
            let input = self.act();
            matches!(self.answer_to(input), Answer::Accepted(_))
        });
    }

    /// Returns once history has an input that was accepted, and whose answer was lost.
    fn lose_an_answer(&mut self, config: &Config) -> Stamped {
        for _ in 0..20 {
            let input = self.act();
            self.is_deaf = true;
            self.turn();
            wait_until("it is archived", || archived(config) >= input.tick);
            self.hub.receive(|_, _| {});
            self.session.disconnected();
            self.is_deaf = false;
            let entries = History::of(config).unwrap().segment(input.tick).unwrap().entries;
            if entries.iter().flat_map(|it| &it.inputs).any(|it| it.number == input.number) {
                self.line.take().into_iter().for_each(|id| self.hub.abandon(id));
                return input;
            }
            self.answer_to(input);
        }
        panic!("no input was accepted");
    }

    fn told(&self, topic: &str) -> Vec<&Cue> {
        self.cues.iter().filter(|cue| &*cue.says.topic == topic).collect()
    }
}

fn first_gate(config: &Config) -> Route {
    Route::resolve(config.gates().next().unwrap().1).unwrap()
}

fn unban_with_a_key(config: &Config) -> Vec<u8> {
    Operator::new(config.clone()).unwrap().api.forward("DELETE", "bans/9", Some("one key"), b"{}").unwrap().1
}

/// `go_on` takes the stopped world in this folder to its next generation, and says in which folder that is.
fn interrupt_a_show(go_on: impl FnOnce(&Path) -> &'static str) -> Player {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    let unbanned = unban_with_a_key(&up.config);
    operate(&up.config, "ban 9").unwrap();
    operate(&up.config, "cue fireworks --for-s 0 --tick 90000").unwrap();
    let mut player = Player::join(&up.config);
    player.until("the cue is told", |it| !it.cues.is_empty());
    let history = History::of(&up.config).unwrap();
    wait_until("history has a checkpoint", || !history.checkpoints().unwrap().is_empty());
    // This gives the terms the cluster state's version, which has risen meanwhile.
    operate(&up.config, "add-barrier 20 30 30 30.5").unwrap();
    player.have_an_input_accepted();
    let (body, input) = (player.session.body(), player.lose_an_answer(&up.config));
    up.stop(Signal::KILL);

    let up = Up::start(&top.path().join(go_on(top.path())), 2);
    assert_eq!(unban_with_a_key(&up.config), unbanned);
    assert!(operate(&up.config, "bans").unwrap().contains("ban player 9"));
    assert!(operate(&up.config, "calls").unwrap().contains("fireworks"));
    player.gate = first_gate(&up.config);
    assert_eq!(player.answer_to(input), Answer::Accepted(input.tick));
    player.until("it is in or out", |it| it.ended.is_some() || it.session.can_act(it.origin.elapsed()));
    if player.ended.is_some() {
        player.session.join(player.origin.elapsed());
    }
    player.have_an_input_accepted();
    assert_eq!(player.session.body(), body);

    operate(&up.config, "cue marker").unwrap();
    player.until("the next cue is told", |it| !it.told("marker").is_empty());
    assert_eq!(player.told("fireworks").len(), 1);
    let [was, is] = [&player.cues[0], &player.moved[0]];
    assert!(is.number == was.number && is.says.tick > was.says.tick, "{was:?} and {is:?}");
    up.stop(Signal::INT);
    player
}

#[test]
fn across_an_upgrade_a_player_stays_in_and_nothing_is_answered_done_or_told_anew() {
    let player = interrupt_a_show(|folder| {
        succeed(folder, "upgrade --data show --shards 2");
        ""
    });
    assert_eq!(player.ended, None);
}

#[test]
fn a_restore_keeps_answers_calls_and_cues_though_the_first_segment_has_rotted() {
    let player = interrupt_a_show(|folder| {
        let first = folder.join("show/history").join(Kind::Segment.name(Tick(60)));
        let mut bytes = fs::read(&first).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(first, bytes).unwrap();
        fs::remove_dir_all(folder.join("show/history/doubles")).unwrap();
        copy(&folder.join("show/keys"), &folder.join("new/show/keys"));
        let said = succeed(folder, "restore --store show/history --data new/show");
        assert!(said.contains("Older history cannot be replayed") && said.contains("000060.bin"), "{said}");
        "new"
    });
    assert_eq!(player.ended, Some(Reason::ShownOut));
}

#[test]
fn a_restore_just_after_an_upgrade_keeps_the_answers_from_before_both() {
    interrupt_a_show(|folder| {
        succeed(folder, "upgrade --data show --anew");
        copy(&folder.join("show/keys"), &folder.join("new/show/keys"));
        succeed(folder, "restore --store show/history --data new/show");
        "new"
    });
}
