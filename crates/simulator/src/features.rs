//! What can be added to any seed's show, and shows with several of those at once.

use rand::{RngExt, SeedableRng};

use crate::{FaultProfile, Script, SimRng};

pub struct Feature {
    /// The word for it on `hunt`'s command line.
    pub name: &'static str,
    /// A mixed show has it once in so many.
    one_in: u32,
    pub add_to: fn(Script) -> Script,
}

/// In the order in which they must be added.
pub const FEATURES: [Feature; 9] = [
    Feature { name: "concert", one_in: 4, add_to: |script| Script { concert: true, ..script } },
    Feature { name: "steward", one_in: 8, add_to: |script| Script { steward: true, ..script } },
    Feature { name: "homes", one_in: 10, add_to: |script| Script { homes: true, ..script } },
    Feature { name: "spares", one_in: 6, add_to: |script| Script { has_spares: true, ..script } },
    Feature { name: "broadcast", one_in: 4, add_to: |script| Script { broadcast: true, ..script } },
    Feature { name: "queue", one_in: 8, add_to: Script::with_a_queue },
    Feature { name: "zones", one_in: 8, add_to: Script::in_zones },
    Feature { name: "rules", one_in: 6, add_to: Script::with_rules },
    Feature { name: "changes", one_in: 5, add_to: Script::with_changes },
];

impl Feature {
    pub fn drawn_by(seed: u64) -> Vec<&'static Feature> {
        let rng = &mut SimRng::seed_from_u64(seed.rotate_left(8));
        FEATURES.iter().filter(|feature| rng.random_ratio(1, feature.one_in)).collect()
    }
}

impl Script {
    /// The profile goes by the last digit, however large the seed is, and one storm in eleven is harsh.
    pub fn of_any_profile(seed: u64) -> Script {
        let script = Script::ordinary(seed);
        if script.profile == FaultProfile::Storm && seed % 11 == 10 { Script::harsh(seed) } else { script }
    }

    pub fn mixed(seed: u64) -> Script {
        Script::of_any_profile(seed).with(&Feature::drawn_by(seed))
    }

    pub fn with(self, features: &[&Feature]) -> Script {
        features.iter().fold(self, |script, feature| (feature.add_to)(script))
    }

    /// Half of the players fit.
    fn with_a_queue(mut self) -> Script {
        self.habits.queue_pace = Some(1);
        Script { capacity: self.players as u32 / 2, ..self }
    }
}
