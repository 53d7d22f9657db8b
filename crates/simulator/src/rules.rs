//! The modules that the operator of a simulated show loads, and the cues that go with them.

use std::sync::LazyLock;
use std::time::Duration;

use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::show::Module;
use quayside_wire::CueDraft;
use quayside_world::{Bounds, Zone};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::network::up_to;
use crate::{Fault, Harm, Script, SimRng, Victim};

/// Everything that it writes depends on all that it has read, so any slip anywhere shows in the next digest.
const MIXER: &str = r#"(module (memory 1)
  (func (export "body") (local $mix i32)
    (local.set $mix (i32.mul (i32.const 0x9e3779b1)
      (i32.add (i32.add (i32.load (i32.const 1084)) (i32.load (i32.const 2048)))
               (i32.add (i32.load (i32.const 1032)) (i32.load (i32.const 1072))))))
    (i32.store (i32.const 1084) (i32.shr_u (local.get $mix) (i32.const 8)))  ;; memo
    (i32.store (i32.const 1088) (i32.load (i32.const 1024)))                 ;; badge, by id
    (i32.store (i32.const 1092) (i32.shr_u (i32.load (i32.const 1028)) (i32.const 6)))  ;; passes, by tick
    (i32.store (i32.const 1096) (i32.shr_s (local.get $mix) (i32.const 21))) ;; kick
    (i32.store (i32.const 1108) (local.get $mix))                            ;; event
    (i32.store (i32.const 1112) (i32.const 1))
    (i32.store (i32.const 1120) (local.get $mix)))
  (func (export "show")
    (i32.store (i32.const 2048) (i32.add (i32.rotl (i32.load (i32.const 2048)) (i32.const 5))
      (i32.add (i32.load (i32.const 3072)) (i32.load (i32.const 4112)))))))"#;
/// It traps for one body in eight, which is too few to halt it, and its `show` never ends.
const FLAWED: &str = r#"(module (memory 1)
  (func (export "body") (i32.store (i32.const 1084) (i32.div_u (i32.const 99) (i32.and (i32.load (i32.const 1024)) (i32.const 7)))))
  (func (export "show") (loop (br 0))))"#;
const ENDLESS: &str = r#"(module (func (export "body") (loop (br 0))) (func (export "show") unreachable))"#;

static MODULES: LazyLock<Vec<Module>> = LazyLock::new(|| {
    let written = [MIXER, MIXER, MIXER, FLAWED, ENDLESS]
        .map(|text| Module::new(wat::parse_str(text).expect("it is sound").into()));
    [&written[..], &[Module::new(quayside_rules::GAMES.into()), Module::default()]].concat()
});

impl Script {
    /// The seed's own show, in which the operator also loads and swaps rules, and players say words.
    pub fn with_rules(mut self) -> Script {
        let rng = &mut SimRng::seed_from_u64(self.seed.rotate_left(16));
        let later = Vec::from_iter((0..4).map(|_| up_to(self.length, rng)));
        let swap = |at| Fault::plain(at, Harm::SwapRules, Victim::Any, Duration::ZERO);
        self.faults.extend([Duration::from_millis(1500)].into_iter().chain(later).map(swap));
        let lounge = Zone { passes: 1, ..Zone::stage(Bounds::from_metres([0.0, 3.0, 1.0, 4.0])) };
        self.venue.zones.insert("lounge".into(), lounge);
        self.habits.says_words = true;
        self
    }
}

/// A module, or none, and some cues.
pub fn swap(rng: &mut SimRng) -> Vec<Action> {
    let module = MODULES.choose(rng).expect("some modules");
    let cues = [("rules.middle", "2 2 0"), ("rules.balls", "3"), ("rules.drop", "1"), ("rules.vote", "1")];
    let cue = |(topic, data): (&str, &str)| {
        // The oracle tells cues apart by their data.
        let data = format!("{data} {}", rng.random::<u64>());
        // One holds, so that a new generation logs it again.
        let lasts = if topic == "rules.middle" { 3600 } else { 0 };
        Action::Cue(CueDraft {
            topic: topic.into(),
            data: data.as_str().into(),
            lasts,
            ..CueDraft::default()
        })
    };
    [Action::Rules(module.clone())].into_iter().chain(cues.map(cue)).collect()
}
