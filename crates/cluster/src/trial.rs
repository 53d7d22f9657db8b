//! Switches for comparing designs on real machines, read once from the environment.

use std::sync::LazyLock;

fn number(name: &str) -> Option<f64> {
    std::env::var(name).ok()?.parse().ok()
}

/// No understudies.
pub static ALONE: LazyLock<bool> = LazyLock::new(|| number("TRY_ALONE").is_some());
/// The provisional lane steps every island in every pass.
pub static NO_SKIPPING: LazyLock<bool> = LazyLock::new(|| number("TRY_NO_SKIPPING").is_some());
pub static LOT: LazyLock<Option<f64>> = LazyLock::new(|| number("TRY_LOT"));
pub static RIM_M: LazyLock<Option<f64>> = LazyLock::new(|| number("TRY_RIM_M"));
