//! Tests of the crate as a whole.

mod frames;
mod vectors;
