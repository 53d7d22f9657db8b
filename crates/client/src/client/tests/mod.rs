//! The client on real sockets.

mod endings;
mod gate;
mod joining;
mod partners;
