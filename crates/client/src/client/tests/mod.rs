//! The client on real sockets.

mod joining;
mod partners;
