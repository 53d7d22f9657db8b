//! Tests of the crate as a whole.

mod formats;
pub mod storage;
