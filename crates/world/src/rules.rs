//! Which rules these are.

/// Changes whenever the same log would give other bits. The log records it.
pub const RULES_VERSION: u32 = 4;

/// Where these rules take the scene of the `pinned` test, in every build and on every processor. Whoever has to
/// change it, other than for a change to that scene, has changed the rules, and raises their version too.
pub const PINNED_DIGEST: &str = "7b9ca187e15c33e0";
