use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::show::{Module, Usage};
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_wire::{Cue, CueDraft, CueNumber, Profile};
use quayside_world::scenes::{self, Movement, Scene};
use quayside_world::{
    Body, BodyId, Bounds, Digest, Encounter, Events, Input, InputNumber, Intent, MemberHash, Memo, Passages,
    Place, RULES_VERSION, Rules, StateSum, Tick, Venue, World, Zone, metres, units,
};

use super::*;

mod returning;

fn wasm(body: &str, more: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module {more} (memory 1) (func $mine (export "body") {body}) (func (export "show")))"#
    ))
    .unwrap()
}

fn untried(body: &str, more: &str) -> Module {
    Module::new(wasm(body, more).into())
}

struct Stage {
    scene: Scene,
    world: World,
    show: WholeShow,
    next: TickEvents,
    /// They take the place of the scripted ones in the next tick.
    inputs: Option<Vec<Input>>,
    /// The rules are run on so many bodies at a time, last first.
    cut: usize,
    usage: Usage,
    events: Vec<ShowEvent>,
    passages: Passages,
    trespasses: usize,
}

impl Stage {
    fn new(scene: Scene, module: Module) -> Stage {
        let world = World::restore(scene.tick, Digest::default(), scene.venue.clone(), scene.bodies.clone());
        let (show, next, inputs, usage, events, passages, trespasses) = Default::default();
        let mut stage =
            Stage { scene, world, show, next, inputs, cut: usize::MAX, usage, events, passages, trespasses };
        stage.load(vec![module]);
        stage
    }

    fn games(bodies: usize) -> Stage {
        let mut scene = Scene::new(Venue::plaza(), 1);
        scene.fill(Bounds::from_metres([90.0, 12.0, 110.0, 24.0]), bodies, Movement::Idle.into());
        Stage::new(scene, admit(GAMES).unwrap())
    }

    /// Runs until the next tick is the first whose bodies go by the first of these.
    fn load(&mut self, modules: Vec<Module>) {
        self.next.modules = modules;
        self.run(LEAD_TICKS + 3);
    }

    fn cue(&mut self, topic: &str, data: &str) {
        let says = CueDraft {
            tick: self.world.tick() + 2,
            topic: topic.into(),
            data: data.into(),
            ..CueDraft::default()
        };
        self.next.cues.push(Cue { number: CueNumber(says.tick.0), by: None, says });
        self.run(6);
    }

    fn everyone(&mut self, intent: impl Fn(&Body) -> Intent) {
        let input =
            |it: &Body| Input { body: it.id, number: InputNumber(it.last_input().0 + 1), intent: intent(it) };
        self.inputs = Some(self.world.bodies().iter().map(input).collect());
        self.run(1);
    }

    fn run(&mut self, ticks: u64) {
        for _ in 0..ticks {
            (self.scene.bodies, self.scene.tick) = (self.world.bodies().to_vec(), self.world.tick());
            self.scene.script();
            let (before, tick) = (&self.scene.bodies, self.world.tick().next());
            let inputs = self.inputs.take().unwrap_or(self.scene.inputs().to_vec());
            let member_hashes = vec![MemberHash::of(before.iter().map(|body| body.id))];
            let leaves = Vec::from_iter(self.next.leaves.iter().map(|&(body, _)| body));
            let tick_events = TickEvents { tick, member_hashes, ..std::mem::take(&mut self.next) };
            let moved = self.world.advance();
            for touch in moved.touches() {
                let pair = [touch.a as usize, touch.b as usize];
                let encounter = Encounter::of(pair.map(|at| &before[at]), pair.map(|at| &moved.bodies()[at]));
                self.trespasses += usize::from(encounter.is_some_and(|it| self.passages.follow(it)));
            }
            self.trespasses +=
                before.iter().zip(moved.bodies()).filter(|(a, b)| self.scene.ground.crossed(a, b)).count();
            self.show
                .act_by(
                    moved,
                    Events {
                        inputs: &inputs,
                        joins: &tick_events.joined(),
                        leaves: &leaves,
                        relocations: &tick_events.relocated(),
                        ..Events::default()
                    },
                    &tick_events,
                    |ruling, bodies| {
                        let mut all = Acted::default();
                        bodies
                            .rchunks_mut(self.cut)
                            .for_each(|some| all.add(&ruling.act(tick, some, &inputs).unwrap()));
                        Ok(all)
                    },
                )
                .unwrap();
            self.usage.add(self.show.usage());
            self.events.extend(self.show.events());
        }
    }

    fn board(&self, at: usize) -> u32 {
        let board = self.show.state.as_ref().unwrap().latest().public_board(Tick(0)).padded();
        u32::from_le_bytes(board[at..at + 4].try_into().unwrap())
    }

    fn is_halted(&self) -> bool {
        self.show.state.as_ref().unwrap().latest().is_halted
    }

    fn highest_in(&mut self, ticks: u64) -> f64 {
        let highest = |_| {
            self.run(1);
            self.world.bodies().iter().map(Body::elevation).max().unwrap()
        };
        metres((0..ticks).map(highest).max().unwrap())
    }
}

#[test]
fn a_module_that_is_malformed_large_impure_or_slow_is_refused_with_the_reason() {
    let countdown = |from| {
        format!(
            "(local i32) (local.set 0 (i32.const {from})) (loop (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))"
        )
    };
    let cases = [
        (b"export function body() {}".to_vec(), "not a WebAssembly module"),
        (Vec::new(), "not a WebAssembly module"),
        (GAMES[..GAMES.len() / 3].to_vec(), "malformed"),
        (wasm(&"nop ".repeat(40_000), ""), "may have at most 32768"),
        (wasm(&["(loop ", ")"].map(|it| it.repeat(17)).concat(), ""), "17 loops inside each other"),
        (
            wasm(
                &format!("(local {}) (br_table {} (i32.const 0))", "i32 ".repeat(500), "0 ".repeat(201)),
                "",
            ),
            "jumps times",
        ),
        (wasm("", r#"(import "env" "now" (func))"#), "imports `env.now`"),
        (wasm("(drop (f32.const 1))", ""), "integers"),
        (wasm("(drop (block (result externref) (unreachable)))", ""), "integers"),
        (wasm("(call $mine)", ""), "calls itself"),
        (wasm("", "(start $mine)"), "start function"),
        (wasm("(drop (memory.grow (i32.const 1)))", ""), "allocates"),
        (wasm("(call_indirect (i32.const 0))", "(table 1 funcref)"), "through a pointer"),
        (wasm("", r#"(data (i32.const 2048) "x")"#), "constants from 8192 on"),
        (wat::parse_str(r#"(module (func (export "body")))"#).unwrap(), "function `show`"),
        (wasm("(i32.store (i32.const 8192) (i32.const 1))", ""), "wrote to a static variable"),
        (wasm("(i32.store8 offset=2048 (i32.const 0) (i32.const 1))", ""), "may only read"),
        (wasm("(memory.fill (i32.const 1000) (i32.const 1) (i32.const 300))", ""), "may only read"),
        (wasm("(loop (br 0))", ""), "ran out of fuel, in `mine`"),
        (wasm("(drop (i32.load (i32.const 65536)))", ""), "past the end"),
        (wasm(&countdown(500), ""), "too slow for a full house"),
    ];
    for (wasm, reason) in cases {
        let refusal = admit(&wasm).expect_err(reason).to_string();
        assert!(refusal.contains(reason), "{refusal:?} does not say {reason:?}");
    }
    admit(&wasm(&countdown(100), "")).unwrap();
}

#[test]
fn a_refusal_names_the_function_that_is_at_fault_and_its_callers() {
    let through = |inner: &str| format!("(func $middle (call $inner)) (func $inner {inner})");
    let chain = "see `inner`, called by `middle`, called by `mine`";
    let flaws = [
        "(call $inner)",
        "(call $middle)",
        "(drop (f32.const 1))",
        "(drop (memory.grow (i32.const 1)))",
        "(drop (ref.null func))",
        &["(loop ", ")"].map(|it| it.repeat(17)).concat(),
    ];
    let mut cases = Vec::from_iter(flaws.map(|flaw| (wasm("(call $middle)", &through(flaw)), chain)));
    cases.push((wasm("", "(func $~start) (start $~start)"), "see `~start`"));
    let mangled = "$_RNvNtCs3O6bguQwcd4_4core3str16slice_error_fail";
    cases.push((
        wasm(&format!("(call {mangled})"), &format!("(func {mangled} (call {mangled}))")),
        "see `core::str::slice_error_fail`, called by `mine`",
    ));
    cases.push((seal::strip(&cases[0].0).unwrap(), "see function 1, called by function 0, called by `body`"));
    for (wasm, functions) in cases {
        let refusal = admit(&wasm).expect_err(functions).to_string();
        assert!(refusal.ends_with(functions), "{refusal:?} does not say {functions:?}");
    }
}

#[test]
fn a_module_whose_set_up_would_be_skipped_is_refused_and_one_that_exports_a_helper_is_not() {
    let with = |export: &str, parameters: &str, body: &str| {
        let more = format!(
            r#"(global $prize (mut i32) (i32.const 0)) (func $set (global.set $prize (i32.const 55)))
               (func $other (export "{export}") {parameters} (call $set)) (func (export "__wasm_call_ctors"))"#
        );
        admit(&wasm(body, &more)).map_err(|why| why.to_string())
    };
    for (export, parameters) in [("_initialize", ""), ("begin", ""), ("main", "(param i32 i32)")] {
        assert!(with(export, parameters, "").unwrap_err().contains(&format!("exports `{export}`")));
    }
    with("reset", "", "(call $other)").unwrap();
    with("setScore", "(param i32)", "").unwrap();
}

#[test]
fn a_module_whose_stack_lies_elsewhere_is_refused_with_or_without_names_and_still_runs_from_a_log() {
    let optimised = "(i32.store (i32.sub (global.get $__stack_pointer) (i32.const 16)) (i32.const 1))";
    let plain = "(local i32 i32) (local.set 0 (global.get $__stack_pointer)) (local.set 1 (i32.const -32))
        (i32.store (i32.add (local.get 0) (local.get 1)) (i32.const 1))";
    for (code, top) in [optimised, plain].into_iter().flat_map(|it| [1024, 2048, 9216].map(|top| (it, top))) {
        let more = format!("(global $__stack_pointer (mut i32) (i32.const {top})) (func $weigh {code})");
        // The trial says no word, so it never gets there.
        let named = wasm("(if (i32.load (i32.const 1072)) (then (call $weigh)))", &more);
        for (wasm, function) in [(&named, "`weigh`"), (&seal::strip(&named).unwrap(), "function 0")] {
            let refusal = admit(wasm).err().map(|why| why.to_string());
            assert_eq!(refusal.is_some(), top > 1024);
            assert!(refusal.is_none_or(|it| it.contains(&format!("address {top}")) && it.contains(function)));
        }
        let mut stage = Stage::new(scenes::riot(1, 1), Module::new(named.into()));
        stage.run(1);
        assert_eq!((stage.show.takings().usage.calls, stage.usage.traps), (1, 0));
    }
    let counter = "(global $left (mut i32) (i32.const 4096))";
    admit(&wasm("(global.set $left (i32.sub (global.get $left) (i32.const 16)))", counter)).unwrap();
}

#[test]
fn a_machine_that_fails_gives_no_result_changes_nothing_and_goes_on_once_it_can() {
    for (nth, sabotage) in
        [guest::tests::fail_once, guest::tests::overflow_the_stack_of].into_iter().enumerate()
    {
        let module = untried(&format!("(i32.store (i32.const 1084) (i32.const 4711{nth}))"), "");
        let stage = Stage::new(scenes::riot(3, 1), module.clone());
        let (mut show, tick) = (stage.show.state.clone(), stage.world.tick().next());
        let member_hashes = vec![MemberHash::of([BodyId(1)])];
        let tick_events = TickEvents { tick, member_hashes, ..TickEvents::default() };
        let ruling = Ruling::after(show.as_ref().unwrap(), &tick_events);
        let act =
            || ruling.act(tick, &mut stage.world.bodies().to_vec(), &[]).map(|it| it.takings.usage.calls);

        sabotage(&module);
        assert!(act().unwrap_err().to_string().contains("this machine cannot run"));
        sabotage(&module);
        assert!(follow(&mut show, &tick_events, &Default::default()).is_err());
        assert_eq!(show, stage.show.state);
        guest::tests::fail_once(&module);
        assert!(act().is_err());
        assert_eq!(act(), Ok(3));
    }
}

#[test]
fn a_part_is_unfit_until_the_module_runs_or_no_tick_needs_it() {
    use quayside_cluster::protocol::finality::Checkpoint;
    use quayside_cluster::{Event, Outbox};
    let module = untried("(drop (i32.const 4712))", "");
    let show = Stage::new(scenes::riot(1, 1), module.clone()).show.state;
    let (mut fitness, mut out, mut now) = (Fitness::default(), Outbox::<()>::default(), 0);
    let mut is_fit = |tick, show: &Option<_>, fails: bool| {
        if fails {
            guest::tests::fail_once(&module)
        } else {
            guest::with_guest(&module, |_| Ok(())).unwrap()
        }
        let kept = Checkpoint { tick: Tick(tick), show: show.clone(), ..Checkpoint::opening(Venue::plaza()) };
        now += 1_000_000;
        fitness.review(quayside_wire::Time(now), &kept, &mut out);
        fitness.is_fit()
    };
    assert!(is_fit(30, &show, false) && !is_fit(60, &show, true) && !is_fit(90, &show, true));
    assert!(is_fit(120, &show, false) && !is_fit(150, &show, true) && is_fit(180, &None, true));
    let told = out.events.iter().map(|it| matches!(it, Event::CannotRunRules(Some(_))));
    assert_eq!(Vec::from_iter(told), [true, false, true, false]);
}

#[test]
fn no_damage_to_a_module_makes_sealing_panic_or_give_one_that_is_not_valid() {
    let (code, mut sealed) = (seal::strip(GAMES).unwrap(), 0);
    for (at, flip) in (0..code.len()).flat_map(|at| [1, 0x10, 0x80].map(|flip| (at, flip))) {
        let mut damaged = code.clone();
        damaged[at] ^= flip;
        if let Ok(wasm) =
            seal::strip(&damaged).and_then(|it| seal::seal(&it, &outline::Outline::of(&it, GAMES)))
        {
            assert!(wasmparser::validate(&wasm).is_ok(), "with byte {at} flipped by {flip}");
            sealed += 1;
        }
    }
    assert!(sealed > 500);
}

#[test]
fn no_call_leaves_anything_for_the_next() {
    // Each adds what it finds in a global, on its stack, and where `show` has written, and then dirties them.
    let text = r#"(module (memory 1) (global $seen (mut i32) (i32.const 0))
      (func (export "body")
        (i32.store (i32.const 1084) (i32.add (i32.add (global.get $seen) (i32.load (i32.const 0)))
          (i32.add (i32.load (i32.const 1500)) (i32.add (i32.load (i32.const 4096)) (i32.const 7)))))
        (global.set $seen (i32.const 1)) (i32.store (i32.const 0) (i32.const 1)))
      (func (export "show") (global.set $seen (i32.const 1)) (i32.store (i32.const 1500) (i32.const 1))))"#;
    let mut stage = Stage::new(scenes::riot(20, 1), admit(&wat::parse_str(text).unwrap()).unwrap());
    stage.run(3);
    assert!(stage.world.bodies().iter().all(|body| body.memo().own == 7));
}

#[test]
fn the_games_come_to_the_same_bits_under_any_cut() {
    let [whole, cut] = [usize::MAX, 7].map(|cut| {
        let mut stage = Stage { cut, ..Stage::games(600) };
        ["balls", "drop", "pad", "glow", "match"]
            .into_iter()
            .for_each(|it| stage.cue(&format!("rules.{it}"), "8"));
        stage.everyone(|_| Intent::default().and_jump());
        stage.run(150);
        assert!(stage.board(20) > 0 && stage.usage.traps == 0 && !stage.is_halted());
        (stage.world.digest(), stage.show.state, stage.usage)
    });
    assert_eq!(whole, cut);
}

#[test]
fn a_crowd_keeps_balls_in_the_air() {
    let mut stage = Stage::games(800);
    stage.cue("rules.balls", "1");
    let heights = Vec::from_iter((0..450).map(|_| {
        stage.run(1);
        f64::from(stage.board(44) as i16) / 256.0
    }));
    let lowest = heights.iter().copied().fold(f64::MAX, f64::min);
    assert!((2.0..3.5).contains(&lowest) && heights[300..].iter().any(|&it| it > 5.0), "{lowest}");
}

#[test]
fn a_vote_counts_once_even_across_a_swap_and_an_unload_forgets_it() {
    let (mut stage, games) = (Stage::games(90), admit(GAMES).unwrap());
    stage.cue("rules.vote", "1");
    for _ in 0..2 {
        stage.everyone(|body| Intent::saying(1 + body.id.0 as u16 % 3));
        assert_eq!([28, 32, 36].map(|at| stage.board(at)), [30; 3]);
        stage.load(vec![games.clone()]);
    }
    stage.load(vec![Module::default(), games]);
    stage.run(2);
    let has_only_a_team =
        |body: &Body| Memo { own: (1 + body.id.0 % 2) << 18, ..Memo::default() } == body.memo();
    assert!(stage.board(28) == 0 && stage.world.bodies().iter().all(has_only_a_team));
    stage.load(vec![Module::default()]);
    stage.run(1);
    assert_eq!(stage.show.state, None);
}

#[test]
fn each_winner_has_one_event_and_a_badge_that_no_emote_can_forge() {
    let mut stage = Stage::games(301);
    stage.cue("rules.glow", "1");
    stage.cue("rules.match", "1");
    stage.everyone(|body| if body.id.0 % 2 == 1 { Intent::default().and_jump() } else { Intent::default() });
    stage.cue("rules.match", "0");
    stage.run(70);
    stage.everyone(|_| Intent::default().and_emote(11));
    let golden = stage.world.bodies().iter().filter(|body| Memo::badge_in(body.pose()) == 3);
    stage.events.sort();
    assert_eq!(Vec::from_iter(golden.map(|body| (body.id, 1))), stage.events);
    assert!(stage.events.len() > 15 && stage.events.iter().all(|(body, _)| body.0 % 2 == 1));
}

#[test]
fn only_a_pass_from_a_tickets_reward_opens_the_lounge() {
    let text = "size = [20, 10]\nblocks = []\nzones.lounge = { rect = [10, 0, 20, 10], admits = ['performer', 'pass1'] }";
    let venue = Venue::from_toml("a test", text).unwrap();
    assert_eq!(
        venue.zones["lounge"],
        Zone { passes: 1, ..Zone::stage(Bounds::from_metres([10.0, 0.0, 20.0, 10.0])) }
    );
    assert_eq!(Venue::from_toml("its copy", &venue.to_toml()).unwrap(), venue);
    let mut scene = Scene::new(venue, 1);
    for y in [2.0, 8.0] {
        scene.add(Place::from_metres(8.0, y), Movement::Walk { to: Place::from_metres(15.0, y) }.into());
    }
    scene.bodies[1] = scene.bodies[1].with_reward(1);
    let mut stage = Stage::new(scene, admit(GAMES).unwrap());
    stage.run(120);
    assert_eq!(
        Vec::from_iter(stage.world.bodies().iter().map(|it| it.place().x > units(10.0))),
        [false, true]
    );
    assert_eq!(stage.world.bodies()[1].at_rest().memo(), stage.world.bodies()[1].memo());
}

#[test]
fn a_reward_waits_for_rules_that_run_and_reaches_them_once() {
    // The memo counts the calls that were given the reward.
    let count = "(i32.store (i32.const 1084)
      (i32.add (i32.load (i32.const 1084)) (i32.eq (i32.load (i32.const 1076)) (i32.const 0xfedcba98))))";
    let traps = untried("unreachable", "");
    for (before, bodies, is_halted) in
        [(Module::default(), 2, false), (traps.clone(), 2, false), (traps, 100, true)]
    {
        let mut stage = Stage::new(scenes::riot(bodies, 1), before);
        stage.run(10);
        let (body, place) = (BodyId(500), stage.world.bodies()[0].place());
        let join = Join { body, place, elevation: 0, lot: LotId(0), role: Default::default() };
        stage.next.joins.push(join);
        stage.next.profiles.push((body, Profile { reward: 0xfedc_ba98, ..Profile::default() }));
        stage.inputs = Some(Vec::new());
        stage.run(1);
        stage.scene.add(place, Movement::Idle.into());
        stage.everyone(|_| Intent::default().and_emote(11));
        if stage.show.state.is_some() {
            assert_eq!(stage.is_halted(), is_halted);
            assert_eq!(Memo::badge_in(stage.world.body(body).unwrap().pose()), 0);
        }
        stage.next.relocations.push(join);
        stage.load(vec![Module::default()]);
        for _ in 0..2 {
            let at_rest = stage.world.bodies().iter().map(Body::at_rest).collect();
            stage.world =
                World::restore(stage.world.tick(), Digest::default(), stage.scene.venue.clone(), at_rest);
            stage.load(vec![untried(count, "")]);
            stage.run(5);
            assert_eq!(stage.world.body(body).unwrap().memo().own, 1);
        }
    }
}

#[test]
fn a_drop_and_a_pad_lift_bodies_higher_than_any_jump() {
    let [plain, drop, pad] = ["rules.glow", "rules.drop", "rules.pad"].map(|topic| {
        let mut stage = Stage::games(400);
        stage.cue(topic, "1");
        stage.everyone(|_| Intent::default().and_jump());
        stage.highest_in(90)
    });
    assert!(plain < 0.3 && drop > 1.0 && pad > 1.5, "{plain} {drop} {pad}");
}

#[test]
fn a_module_that_always_traps_or_loops_moves_nobody_and_is_halted_in_three_ticks() {
    let kick = "(i32.store (i32.const 1104) (i32.const 9000)) (i32.store (i32.const 1084) (i32.const 1))";
    let [idle, traps, loops] =
        [String::new(), format!("{kick} unreachable"), format!("{kick} (loop (br 0))")].map(|body| {
            let mut stage = Stage::new(scenes::riot(100, 1), untried(&body, ""));
            stage.run(30);
            stage
        });
    let bodies = |stage: &Stage| stage.world.bodies().to_vec();
    for mut stage in [traps, loops] {
        assert!(stage.is_halted() && stage.usage.traps == 300 && bodies(&stage) == bodies(&idle));
        stage.load(vec![untried(kick, "")]);
        assert!(stage.highest_in(10) > 0.5 && !stage.is_halted());
    }
}

#[test]
fn an_input_that_moves_nothing_still_shows_in_the_digest() {
    let [first, second] = [2, 3].map(|number| {
        let mut stage = Stage::games(1);
        for number in [9, number] {
            stage.inputs =
                Some(vec![Input { body: BodyId(1), number: InputNumber(number), intent: Intent::default() }]);
            stage.run(1);
        }
        stage
    });
    assert!(first.world.bodies() == second.world.bodies() && first.world.digest() != second.world.digest());
}

#[test]
fn an_empty_venue_has_the_same_digests_with_rules_as_without() {
    let stage = Stage::new(Scene::new(Venue::plaza(), 1), admit(GAMES).unwrap());
    let ticks = Tick(1).through(stage.world.tick());
    assert_eq!(
        stage.world.digest(),
        ticks.fold(Digest::default(), |it, tick| it.then(tick, StateSum::default()))
    );
}

#[test]
fn no_kick_sends_a_body_through_another_or_a_wall() {
    let load = |at| format!("(i32.load (i32.const {at}))");
    let toward =
        |at, metres| format!("(i32.mul (i32.const 99) (i32.sub (i32.const {}) {}))", units(metres), load(at));
    let noise = |salt: u32, shift| {
        let seed = format!(
            "(i32.add (i32.mul {} (i32.const 7919)) (i32.shr_u {} (i32.const {shift})))",
            load(1024),
            load(1028)
        );
        format!(
            "(i32.mul (i32.rotl (i32.mul {seed} (i32.const {salt})) (i32.const 15)) (i32.const 0x85ebca6b))"
        )
    };
    let constant = |value| format!("(i32.const {value})");
    let kicks = [
        [toward(1032, 10.0), toward(1036, 10.0), constant(0)],
        [toward(1032, 10.0), toward(1036, 10.0), noise(0x9e37_79b1, 5)],
        [constant(i32::MAX), constant(i32::MIN), constant(i32::MIN)],
        [0x9e37_79b1, 0xc2b2_ae35, 0x27d4_eb2f].map(|salt| noise(salt, 0)),
        [0x9e37_79b1, 0xc2b2_ae35, 0x27d4_eb2f].map(|salt| noise(salt, 5)),
    ];
    for kick in kicks {
        let body = String::from_iter(
            (0..3).map(|axis| format!("(i32.store (i32.const {}) {})", 1096 + 4 * axis, kick[axis])),
        );
        let mut scene = Scene::new(Venue::hall(Place::from_metres(20.0, 20.0), Vec::new()), 1);
        let floor = Bounds::from_metres([1.0, 1.0, 19.0, 19.0]);
        scene.fill(floor, 700, Movement::Mosh { area: floor }.into());
        let mut stage = Stage::new(scene, untried(&body, ""));
        stage.run(600);
        assert!(stage.usage.traps == 0 && stage.trespasses == 0, "{} under {body}", stage.trespasses);
    }
}

#[test]
fn a_cue_is_given_once_though_a_new_generation_logs_it_again() {
    let cue = |(number, tick): (u64, u64)| {
        let says = CueDraft { tick: Tick(tick), lasts: 900, topic: "rules.a".into(), ..CueDraft::default() };
        Cue { number: CueNumber(number), by: None, says }
    };
    let play = |show: &mut WholeShow, ticks: std::ops::RangeInclusive<u64>, logged: TickEvents| {
        Vec::from_iter(ticks.map(Tick).filter_map(|tick| {
            let rest = if tick == logged.tick { logged.clone() } else { TickEvents::default() };
            let tick_events = TickEvents { tick, member_hashes: vec![MemberHash::of([BodyId(1)])], ..rest };
            Some((
                follow(&mut show.state, &tick_events, &Default::default()).unwrap().cues.first()?.0,
                tick.0,
            ))
        }))
    };
    let (mut show, modules) = (WholeShow::default(), vec![untried("", "")]);
    let cues = [(2, 80), (3, 150), (4, 99), (5, 102)].map(cue).into();
    let logged = TickEvents { tick: Tick(1), modules, cues, ..TickEvents::default() };
    assert_eq!(play(&mut show, 1..=100, logged), [(2, 80), (4, 99)]);

    // Events were sealed up to tick 94, so the log moves cues by 206. Cue 1 is from before the rules, and no history has cue 6.
    let mut show = WholeShow::new(show.after_skipping(RULES_VERSION, Tick(100), 200, []));
    let cues = [(1, 206), (2, 286), (3, 356), (4, 305), (5, 308), (6, 360)].map(cue).into();
    let logged = TickEvents { tick: Tick(304), cues, ..TickEvents::default() };
    assert_eq!(play(&mut show, 301..=400, logged), [(5, 302), (3, 356), (6, 360)]);
}

/// The numbers of the cues that the rules are given. Each cue is due in the tick of its number.
fn cues_given(cues: std::ops::Range<u64>, unloaded_at: u64, empty_until: u64) -> Vec<u64> {
    let mut show = WholeShow::default();
    Vec::from_iter((1..=600).flat_map(|tick| {
        let mut tick_events = TickEvents { tick: Tick(tick), ..TickEvents::default() };
        tick_events.modules.extend((tick == 1).then(|| untried("", "")));
        tick_events.modules.extend((tick == unloaded_at).then(Module::default));
        tick_events.member_hashes.extend((tick > empty_until).then(|| MemberHash::of([BodyId(1)])));
        let says = CueDraft { tick: Tick(tick + 60), topic: "rules.a".into(), ..CueDraft::default() };
        let cue = Cue { number: CueNumber(tick + 60), by: None, says };
        tick_events.cues.extend(cues.contains(&cue.number.0).then_some(cue));
        follow(&mut show.state, &tick_events, &Default::default())
            .unwrap()
            .cues
            .into_iter()
            .map(|number| number.0)
    }))
}

#[test]
fn a_cue_is_found_to_trap_only_if_no_earlier_cue_or_sum_would_prevent_that() {
    // It divides by the first byte of the cue's data less the board's, and by the first sum if that byte is an `s`.
    let text = r#"(module (memory 1) (func (export "body")) (func (export "show") (local $byte i32)
      (br_if 0 (i32.eqz (local.tee $byte (i32.load8_u (i32.const 4144)))))
      (drop (i32.div_u (i32.const 1) (i32.sub (local.get $byte) (i32.add (i32.const 48) (i32.load (i32.const 2048))))))
      (if (i32.eq (local.get $byte) (i32.const 115)) (then (drop (i32.div_u (i32.const 1) (i32.load (i32.const 3072))))))
      (i32.store (i32.const 2048) (i32.const 9))))"#;
    let state =
        Stage::new(scenes::riot(1, 1), admit(&wat::parse_str(text).unwrap()).unwrap()).show.state.unwrap();
    let cue = |tick, data: &str| {
        let says =
            CueDraft { tick: Tick(tick), topic: "rules.a".into(), data: data.into(), ..CueDraft::default() };
        Cue { number: CueNumber(1), by: None, says }
    };
    let why = |logged: &[Cue], data| {
        try_cue(&state, logged, &cue(500, data), Some(1)).unwrap().map(|trap| trap.why)
    };
    assert_eq!([why(&[], "0"), why(&[], "1"), why(&[], "s")], [Some("divided by zero"), None, None]);
    assert_eq!([why(&[cue(499, "1")], "0"), why(&[cue(501, "1")], "0")], [None, Some("divided by zero")]);
}

#[test]
fn a_cue_that_is_due_before_an_unload_takes_effect_is_given() {
    assert_eq!(cues_given(193..194, 168, 0), [193]);
}

#[test]
fn every_cue_that_falls_due_in_an_empty_venue_is_given_later() {
    assert!(cues_given(100..240, 0, 300).len() == 140, "cues were dropped");
}

#[test]
fn cues_that_come_faster_than_ticks_are_all_given_in_order_and_few_are_kept() {
    use crate::abi::{BOARD, SUMS};
    let text = format!(
        r#"(module (memory 1) (func (export "body")) (func (export "show")
             (i32.store (i32.const {BOARD}) (i32.add (i32.load (i32.const {BOARD})) (i32.load (i32.const {SUMS}))))))"#
    );
    let adds_up = Module::new(wat::parse_str(text).unwrap().into());
    for has_a_body in [false, true] {
        let (mut show, mut given) = (WholeShow::default(), Vec::new());
        for tick in 1..=500 {
            let mut tick_events = TickEvents { tick: Tick(tick), ..TickEvents::default() };
            tick_events.modules.extend((tick == 1).then(|| adds_up.clone()));
            tick_events.member_hashes.extend((has_a_body || tick > 300).then(|| MemberHash::of([BodyId(1)])));
            let says = CueDraft { tick: Tick(tick + 30), topic: "rules.a".into(), ..CueDraft::default() };
            let numbers = (2 * tick..2 * tick + 2).filter(|number| (200..600).contains(number));
            tick_events.cues.extend(numbers.map(|it| Cue {
                number: CueNumber(it),
                by: None,
                says: says.clone(),
            }));
            let takings = quayside_cluster::protocol::show::Takings { sums: vec![1], ..Default::default() };
            given.extend(follow(&mut show.state, &tick_events, &takings).unwrap().cues.iter().map(|it| it.0));
            assert!(show.state.as_ref().unwrap().cues.len() <= 128);
        }
        assert_eq!(given, Vec::from_iter(200..600));
        let ticks: u16 = if has_a_body { 440 } else { 200 };
        let board = &show.state.as_ref().unwrap().latest().board;
        assert_eq!(board.iter().rfold(0, |all, &byte| all << 8 | u16::from(byte)), ticks, "sums count once");
    }
}

#[test]
fn a_module_that_clears_its_board_when_it_begins_keeps_nothing_of_the_last_ones_sums() {
    use crate::abi::{BOARD, SUMS, TURN};
    let total_after_a_swap = |kept: &str| {
        let adds = format!("(i32.store (i32.const {BOARD}) (i32.add {kept} (i32.load (i32.const {SUMS}))))");
        let text = format!(r#"(module (memory 1) (func (export "body")) (func (export "show") {adds}))"#);
        let (old, new) = (untried("", ""), Module::new(wat::parse_str(text).unwrap().into()));
        let (mut show, mut own) = (WholeShow::default(), 0);
        for tick in 1..=200 {
            let member_hashes = vec![MemberHash::of([BodyId(1)])];
            let mut tick_events = TickEvents { tick: Tick(tick), member_hashes, ..TickEvents::default() };
            tick_events
                .modules
                .extend([(1, &old), (100, &new)].iter().filter(|it| it.0 == tick).map(|it| it.1.clone()));
            let is_own = show.state.as_ref().is_some_and(|it| it.stages[0].module == new.id);
            own += u32::from(is_own);
            let takings = quayside_cluster::protocol::show::Takings {
                sums: vec![if is_own { 1 } else { 1000 }],
                ..Default::default()
            };
            follow(&mut show.state, &tick_events, &takings).unwrap();
        }
        let board = &show.state.as_ref().unwrap().latest().board;
        board.iter().take(4).rev().fold(0, |total, &byte| total << 8 | u32::from(byte)) - own
    };
    let board = format!("(i32.load (i32.const {BOARD}))");
    assert_eq!(
        total_after_a_swap(&format!("(select (i32.const 0) {board} (i32.load (i32.const {})))", TURN + 8)),
        0
    );
    assert_eq!(total_after_a_swap(&board), 3000, "one that goes on with the last one's game loses no vote");
}

#[test]
fn a_cue_is_tried_on_the_crowd_that_there_is_or_on_several_if_that_is_not_known() {
    // On a cue it divides by half of the bodies.
    let text = r#"(module (memory 1) (func (export "body")) (func (export "show") (if (i32.load (i32.const 4112))
      (then (drop (i32.div_u (i32.const 9) (i32.shr_u (i32.load (i32.const 4100)) (i32.const 1))))))))"#;
    let state =
        Stage::new(scenes::riot(1, 1), admit(&wat::parse_str(text).unwrap()).unwrap()).show.state.unwrap();
    let says = CueDraft { tick: Tick(500), topic: "rules.a".into(), ..CueDraft::default() };
    let cue = Cue { number: CueNumber(1), by: None, says };
    let traps = |bodies| try_cue(&state, &[], &cue, bodies).unwrap().is_some();
    assert_eq!([Some(1), Some(4), None].map(traps), [true, false, false]);
}

#[test]
fn a_cue_that_finds_no_rules_or_a_trap_waits_for_the_next_module_but_not_in_ticks_of_the_seventh_rules() {
    use crate::abi::{BOARD, SUMS};
    let text = format!(
        r#"(module (memory 1) (func (export "body")) (func (export "show") (if (i32.load (i32.const 4112)) (then unreachable))
             (i32.store (i32.const {BOARD}) (i32.add (i32.load (i32.const {BOARD})) (i32.load (i32.const {SUMS}))))))"#
    );
    let traps = Module::new(wat::parse_str(text).unwrap().into());
    let loads = [(10, traps), (100, Module::default()), (200, untried("", ""))];
    // Each is logged in the tick of its number: before any rules, for those that trap, for none, and across the unload.
    let dues = [(1, 5), (11, 80), (12, 180), (13, 300)];
    for (rules, expected, sums) in [(Rules::Seventh, &[][..], 29), (Rules::Eighth, &[1, 11, 12, 13], 30)] {
        let (mut show, mut taken) = (None, Vec::new());
        for tick in 1..=310 {
            let cue = |&(number, due)| {
                let says = CueDraft { tick: Tick(due), topic: "rules.a".into(), ..CueDraft::default() };
                Cue { number: CueNumber(number), by: None, says }
            };
            let tick_events = TickEvents {
                tick: Tick(tick),
                member_hashes: vec![MemberHash::of([BodyId(1)])],
                modules: loads.iter().filter(|it| it.0 == tick).map(|it| it.1.clone()).collect(),
                cues: dues.iter().filter(|it| it.0 == tick).map(cue).collect(),
                ..TickEvents::default()
            };
            let takings = quayside_cluster::protocol::show::Takings { sums: vec![1], ..Default::default() };
            let followed = show::follow_under(rules, &mut show, &tick_events, &takings).unwrap();
            taken.extend(followed.cues.iter().map(|it| it.0));
            if tick == 99 {
                assert_eq!(show.as_ref().unwrap().latest().board[..], [sums], "{rules:?}");
            }
        }
        assert_eq!(taken, expected, "{rules:?}");
    }
}
