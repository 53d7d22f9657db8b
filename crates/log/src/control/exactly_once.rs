//! A seeded search: whatever players and operators do, a show's rules take each reward and each cue exactly once.
//!
//! A real leader makes the entries, and real modules run on the world that those give. Rewards are counted in the sums that
//! the module makes of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use quayside_cluster::protocol::address::{ArchiveId, DirectorId, GateId, Group, NodeId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::calls::{Action, Call, LeaderTime};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::ids::{AssignmentId, SessionKey};
use quayside_cluster::protocol::message::{Findings, JoinRequest, SessionRequest};
use quayside_cluster::protocol::show::{Module, Show};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::{Address, Outbox};
use quayside_rules::WholeShow;
use quayside_wire::{Area, CueDraft, CueNumber, PlayerId, Profile, Schedule, SessionId, TICK, Ticket, Time};
use quayside_world::{Body, BodyId, Events, Headcount, Place, RULES_VERSION, Tick, Venue, World};

use super::leader_state::LeaderState;
use super::pace::Due;
use super::state::{ControlEntry, ControlState};
use super::succession::{Beginning, Residents};
use crate::tests::{issuer, settings};
use crate::{Genesis, Settings};

/// Enough to halt a module that always traps.
const PLAYERS: u64 = 12;
/// Each is one player's, and the number of a sum.
const REWARDS: u32 = 120;
const GATE: Address = Address::Gate(GateId(0));

/// Its `body` adds 1 to the sum of its reward's number. Each function traps if its condition holds.
fn module(body_traps: &str, show_traps: &str) -> Module {
    let text = format!(
        r#"(module (memory 1)
          (func (export "body") (if {body_traps} (then unreachable))
            (i32.store (i32.const 1084) (i32.const 1)) (i32.store (i32.const 1112) (i32.const 1))
            (i32.store (i32.const 1116) (i32.load (i32.const 1076))) (i32.store (i32.const 1120) (i32.const 1)))
          (func (export "show") (if {show_traps} (then unreachable))))"#
    );
    Module::new(wat::parse_str(text).unwrap().into())
}

fn sound() -> Module {
    module("(i32.const 0)", "(i32.const 0)")
}

/// What the rules are owed, and have had.
#[derive(Clone, Default)]
struct Accounts {
    rewards: BTreeMap<u32, Account>,
    /// How often each has been taken.
    cues: BTreeMap<CueNumber, u32>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    is_shown_since_the_unload: bool,
    /// One for each time that it has first been shown since an unload.
    due: u32,
    given: u32,
    /// By the rules that the bodies go by, or any that those have taken over from.
    is_had: bool,
}

/// What a restore can go back to.
#[derive(Clone)]
struct Saved {
    tick: Tick,
    bodies: Vec<Body>,
    show: Show,
    residents: Residents,
    accounts: Accounts,
}

struct Night {
    rng: Rng,
    settings: Settings,
    leader: LeaderState,
    state: ControlState,
    world: World,
    show: WholeShow,
    /// As history has them.
    residents: Residents,
    accounts: Accounts,
    now: Time,
    /// Each with its ticket's reward.
    asking: Vec<(JoinRequest, u32)>,
    /// One that is on its way to the log, and whether the archives work.
    checkpoint: Option<Arc<Checkpoint>>,
    is_keeping: bool,
    /// How often each danger has arisen.
    met: BTreeMap<&'static str, usize>,
}

fn one_lot() -> Assignment {
    Assignment {
        id: AssignmentId(1),
        by_lot: vec![LotAssignment { owner: NodeId(0), understudies: Vec::new() }],
    }
}

impl Night {
    fn new(seed: u64) -> Night {
        let venue = Venue::hall(Place::from_metres(20.0, 20.0), Vec::new());
        let settings = Settings { venue: venue.clone(), ..settings(Group::Control, u32::MAX) };
        let (leader, state, show, residents, accounts, asking, checkpoint, met) = Default::default();
        let (rng, world, now, is_keeping) = (Rng::with_seed(seed), World::new(venue), Time(1 << 50), true);
        let mut night = Night {
            rng,
            settings,
            leader,
            state,
            world,
            show,
            residents,
            accounts,
            now,
            asking,
            checkpoint,
            is_keeping,
            met,
        };
        night.run(1);
        let plan = Plan { assignment: Some(one_lot()), ..Plan::default() };
        night.leader.receive(Address::Director(DirectorId(0)), Proposal::Plan(plan));
        night.run(5);
        night
    }

    fn meet(&mut self, danger: &'static str, times: usize) {
        *self.met.entry(danger).or_default() += times;
    }

    fn come(&mut self, player: u64, reward: u32) {
        let session = SessionKey { player: PlayerId(player), id: SessionId(self.rng.u64(..)) };
        let profile = Profile { reward, ..Profile::default() };
        let ticket =
            issuer().issue(&Ticket { profile, ..Ticket::new(session.player, Area::Anywhere, Time::NEVER) });
        let request =
            JoinRequest { session, ticket: ticket.into(), asked: self.now, beside: None, wait: None };
        self.asking.push((request, reward));
    }

    fn leave(&mut self, player: u64) {
        let body = self.state.bodies.get(&PlayerId(player));
        let leaves = Vec::from_iter(body.map(|body| self.state.members[body].session));
        let request = SessionRequest { leaves, ..SessionRequest::default() };
        self.leader.session_manager.hear_session_request(self.now, GATE, request, &self.state);
    }

    fn call(&mut self, action: Action) {
        let call = Call::by_operator(self.rng.u64(1..), action);
        self.state.apply(&ControlEntry { calls: vec![call], ..ControlEntry::default() });
    }

    fn run(&mut self, ticks: u64) {
        (0..ticks).for_each(|_| self.seal());
    }

    fn seal(&mut self) {
        self.now = self.now + TICK;
        let (now, through, manager) = (self.now, self.state.sealed.next(), &mut self.leader.session_manager);
        if self.state.cluster_state.is_some() {
            let joins = self.asking.iter().map(|(it, _)| JoinRequest { asked: now, ..it.clone() }).collect();
            manager.hear_session_request(
                now,
                GATE,
                SessionRequest { joins, ..SessionRequest::default() },
                &self.state,
            );
            manager.check_tickets(now, &self.settings.tickets);
            let closed = self.state.leaving.iter().map(|&body| (body, Tick(0))).collect();
            manager.hear(Findings { closed, ..Findings::default() }, &self.state);
            manager.areas.landings.recount(&Headcount::of(through, []));
        }
        let schedule = (through == Tick(1)).then_some(Schedule { tick: through, starts: now });
        let due = Some(Due { through, schedule });
        let entry = self
            .leader
            .next_entry(LeaderTime { term: 1, time: now }, due, &self.state, &self.settings)
            .unwrap();
        self.state.apply(&entry);
        self.leader.committed(&self.state, &mut Outbox::default());
        self.meet("takeovers", entry.takeovers.len());
        self.step(&entry.tick_events[0]);
        for (request, reward) in self.asking.extract_if(.., |(it, _)| self.state.has_decided(it.session)) {
            if reward != 0 && self.state.body_of(request.session).is_some() {
                let account = self.accounts.rewards.entry(reward).or_default();
                account.due += u32::from(!std::mem::replace(&mut account.is_shown_since_the_unload, true));
            }
        }
        assert!(self.accounts.rewards.values().all(|it| it.given <= it.due), "a reward was given unasked");
        if through.0.is_multiple_of(10) && self.is_keeping {
            let opening = Checkpoint::opening(self.settings.venue.clone());
            let next = Checkpoint { tick: through, show: self.show.state.clone(), ..opening };
            if let Some(checkpoint) = self.checkpoint.replace(next.into()) {
                let kept = Proposal::Kept { checkpoint, digests: Vec::new(), hashes: Default::default() };
                self.leader.receive(Address::Archive(ArchiveId(0)), kept);
            }
        }
    }

    fn step(&mut self, tick_events: &TickEvents) {
        self.residents.follow(tick_events);
        let (joins, leaves) =
            (tick_events.joined(), Vec::from_iter(tick_events.leaves.iter().map(|it| it.0)));
        let events = Events { joins: &joins, leaves: &leaves, ..Events::default() };
        self.show.act(self.world.advance(), events, tick_events).unwrap();
        let Accounts { rewards, cues } = &mut self.accounts;
        let unloads = tick_events.modules.iter().any(Module::is_none);
        let is_erased = self.show.ruling().and_then(|it| it.hash()).is_none();
        for account in rewards.values_mut() {
            account.is_shown_since_the_unload &= !unloads;
            account.is_had &= !is_erased;
        }
        for (reward, &count) in (0..).zip(&self.show.takings().sums).skip(1).filter(|it| *it.1 != 0) {
            let account = rewards.entry(reward).or_default();
            assert!(count == 1 && !account.is_had, "reward {reward} was given twice to the same rules");
            (account.is_had, account.given) = (true, account.given + 1);
        }
        tick_events.cues.iter().for_each(|cue| _ = cues.entry(cue.number).or_default());
        self.show.cues().iter().for_each(|number| *cues.entry(*number).or_default() += 1);
        let state = self.show.state.clone();
        self.meet("missed offers", tick_events.offers().len() - self.show.takings().rewarded.len());
        self.meet("halted ticks", state.as_ref().is_some_and(|it| it.latest().is_halted).into());
        self.meet(
            "ticks with a cue set aside",
            state.as_ref().is_some_and(|it| !it.set_aside.is_empty()).into(),
        );
        self.meet(
            "ticks with a cue and no rules",
            state.is_some_and(|it| it.modules.is_empty() && !it.cues.is_empty()).into(),
        );
    }

    fn save(&self) -> Saved {
        let (tick, bodies, show) = (self.world.tick(), self.world.bodies().to_vec(), self.show.state.clone());
        Saved { tick, bodies, show, residents: self.residents.clone(), accounts: self.accounts.clone() }
    }

    fn switch(&mut self) {
        self.run(1);
        let saved = Saved { residents: self.state.residents(), ..self.save() };
        let earlier = ControlState::restore(&crate::encode(&self.state));
        self.open(saved, Some(earlier));
    }

    fn open(
        &mut self,
        Saved { tick: last, bodies, show, mut residents, accounts }: Saved,
        earlier: Option<ControlState>,
    ) {
        let (tick, venue) = (self.state.sealed + self.rng.u64(1..100), self.settings.venue.clone());
        residents.move_to(
            tick,
            &World::restore(last, Default::default(), venue.clone(), bodies.clone()),
            &show,
        );
        let (staying, left_out): (Vec<_>, Vec<_>) =
            bodies.into_iter().partition(|it| residents.players.contains_key(&it.id));
        let staying = Vec::from_iter(staying.iter().map(Body::carried_on));
        let show = WholeShow::new(show).after_skipping(RULES_VERSION, last, tick.since(last), &left_out);
        let lots = Vec::from_iter((!staying.is_empty()).then(|| staying.clone()));
        let mut full_checkpoint = Genesis::full_checkpoint(tick, Default::default(), venue.clone(), lots);
        Arc::make_mut(&mut full_checkpoint.checkpoint).show = show.clone();
        let beginning = Beginning {
            lineage: Default::default(),
            full_checkpoint: &full_checkpoint,
            link: Default::default(),
            schedule: Schedule { tick: tick.next(), starts: self.now },
            assignment: one_lot(),
        };
        self.state = ControlState::opening(beginning, residents.clone(), earlier);
        (self.world, self.show) =
            (World::restore(tick, Default::default(), venue, staying), WholeShow::new(show));
        (self.residents, self.accounts, self.leader, self.checkpoint) =
            (residents, accounts, LeaderState::default(), None);
        // A generation's first ticks are sealed as it is prepared, and nothing happens in them.
        for tick in tick.next().through(tick + 3) {
            let quiet =
                TickEvents { tick, member_hashes: self.state.member_hashes.clone(), ..TickEvents::default() };
            self.state
                .apply(&ControlEntry { tick_events: vec![quiet.clone().into()], ..ControlEntry::default() });
            self.step(&quiet);
        }
    }

    fn play(&mut self, steps: usize) {
        let in_some_ticks =
            "(i32.and (i32.load (i32.const 1076)) (i32.and (i32.load (i32.const 1028)) (i32.const 1)))";
        let on_some_cues = "(i32.and (i32.load8_u (i32.const 4144)) (i32.const 1))";
        let halting = module("(i32.const 1)", "(i32.const 0)");
        let modules = [sound(), sound(), module(in_some_ticks, on_some_cues), halting, Module::default()];
        let mut saved = self.save();
        for _ in 0..steps {
            let reward = self.rng.u32(1..=REWARDS);
            let player = u64::from(reward) % PLAYERS;
            match self.rng.u8(..100) {
                0..40 => self.come(player, reward),
                40..50 => {
                    self.come(player, reward);
                    self.run(1);
                    self.leave(player);
                }
                50..55 => self.leave(player),
                55..70 => {
                    let (tick, data) =
                        (self.state.sealed + self.rng.u64(40..300), self.rng.u8(..2).to_string());
                    let (topic, lasts) = ("rules.a".into(), self.rng.u32(..300));
                    self.call(Action::Cue(CueDraft {
                        tick,
                        lasts,
                        topic,
                        data: data.as_str().into(),
                        ..CueDraft::default()
                    }));
                }
                70..78 => {
                    let module = self.rng.choice(&modules).unwrap().clone();
                    self.call(Action::Rules(module));
                }
                78..80 => {
                    [Module::default(), sound()].into_iter().for_each(|it| self.call(Action::Rules(it)))
                }
                80..85 => self.leader = LeaderState::default(),
                85..90 => self.is_keeping = self.rng.u8(..4) > 0,
                90..94 => self.switch(),
                94..98 => saved = self.save(),
                _ => {
                    self.open(saved, None);
                    saved = self.save();
                }
            }
            let ticks = if self.rng.bool() { self.rng.u64(..3) } else { self.rng.u64(..25) };
            self.run(ticks);
        }
    }

    /// Sound rules run, and everyone comes with no reward.
    fn finish(&mut self) {
        self.is_keeping = true;
        self.call(Action::Rules(sound()));
        (0..PLAYERS).for_each(|player| self.come(player, 0));
        self.run(400);
        for (reward, Account { is_shown_since_the_unload, given, is_had, .. }) in &self.accounts.rewards {
            assert!(*given > 0 && (*is_had || !is_shown_since_the_unload), "reward {reward} was lost");
        }
        for (number, taken) in &self.accounts.cues {
            assert_eq!(*taken, 1, "so many times the rules took {number:?}");
        }
        let show = self.show.state.as_ref().unwrap();
        assert!(show.cues.is_empty() && show.set_aside.is_empty() && show.in_transit.taken.is_empty());
    }
}

#[test]
fn the_rules_take_each_reward_and_cue_once_through_takeovers_halts_unloads_switches_and_restores() {
    let mut met = BTreeMap::<_, usize>::new();
    for seed in 0..60 {
        // A failure shows this.
        println!("seed {seed}");
        let mut night = Night::new(seed);
        night.play(200);
        night.finish();
        night.met.into_iter().for_each(|(danger, times)| *met.entry(danger).or_default() += times);
    }
    assert!(met.len() == 5 && met.values().all(|&times| times > 100), "{met:?}");
}

#[test]
fn no_number_of_later_rewards_lets_an_old_ticket_claim_its_own_again() {
    let mut night = Night::new(1);
    night.call(Action::Rules(sound()));
    for reward in (1..=40).chain([1]) {
        night.come(0, reward);
        night.run(3);
        night.leave(0);
        night.run(5);
    }
    night.finish();
    assert_eq!(night.accounts.rewards.len(), 40);
}

#[test]
fn a_reward_that_waits_in_a_body_of_the_seventh_rules_is_given_once_and_one_that_it_has_had_no_more() {
    let mut night = Night::new(1);
    night.call(Action::Rules(sound()));
    (0..2).for_each(|player| night.come(player, 0));
    night.run(100);
    let mut saved = night.save();
    for (body, reward) in [(BodyId(1), 12), (BodyId(2), 13)] {
        saved.residents.profiles.insert(body, Profile { reward, ..Profile::default() });
    }
    saved.bodies[0] = Body::grown(BodyId(1), saved.bodies[0].place()).with_reward(12);
    let had = Account { is_shown_since_the_unload: true, due: 1, given: 1, is_had: true };
    saved.accounts.rewards = [(12, Account { given: 0, is_had: false, ..had }), (13, had)].into();
    night.open(saved, None);
    night.run(10);
    assert_eq!(night.accounts.rewards[&12].given, 1);
    [(0, 12), (1, 13)].into_iter().for_each(|(player, reward)| night.come(player, reward));
    night.run(10);
    night.finish();
}
