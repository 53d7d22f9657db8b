//! Rate limits.

pub use crate::token_bucket::TokenBucket as Allowance;
