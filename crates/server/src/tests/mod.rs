//! Tests of the crate as a whole.

pub mod storage;
