//! Tests of the crate as a whole.

mod header;
mod saved_cues;
