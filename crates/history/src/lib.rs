//! Decides where in a store each course of a world writes, and which course is read. See `docs/worlds.md`.
//!
//! A world takes two courses when a copy of it runs, and nothing can always tell the copy from the original. So nothing here
//! tries. Each course goes on from its own last file, and opens a [`Branch`] where the next place is not free or not its own.
//! The [`Pointer`] says which [`Line`] of branches is live, and only an operator moves it across a fork.

mod line;
mod placing;
#[cfg(test)]
mod search;
mod tree;

pub use line::{BadBranchId, BranchId, Line};
pub use placing::{Holding, Point, Start, Store, Writer};
pub use tree::{Branch, Pointer, Standing, Tree};
