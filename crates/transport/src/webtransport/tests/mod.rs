//! One connection in virtual time. The same tests of bad paths are run on each QUIC that an end can have.
#![allow(clippy::duplicate_mod, reason = "that is how they are run three times")]

pub mod host;

/// Whether the gate, and the player, take their connection over from quinn.
type Lean = [bool; 2];

#[path = "."]
mod on_quinn {
    const LEAN: super::Lean = [false, false];
    mod bad_paths;
}

#[path = "."]
mod lean_at_the_gate {
    const LEAN: super::Lean = [true, false];
    mod bad_paths;
}

#[path = "."]
mod lean_at_both_ends {
    const LEAN: super::Lean = [true, true];
    mod bad_paths;
}
