//! What a stranger shows at a gate. Nothing that the fuzzer makes up may pass.

#![no_main]

use std::sync::LazyLock;

use quayside_wire::{TicketChecker, TicketIssuer, Time};

static CHECKER: LazyLock<TicketChecker> = LazyLock::new(|| TicketIssuer::from_secret([7; 32]).checker());

libfuzzer_sys::fuzz_target!(|token: &str| {
    // Behind a real header too, which the fuzzer would take long to spell.
    for token in [token, &format!("eyJhbGciOiJFZERTQSJ9.{token}")] {
        assert!(CHECKER.check(token, Time(0)).is_err());
    }
});
