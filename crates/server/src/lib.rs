//! The shells around the cluster's parts: everything that touches a socket, a disk, a clock, a thread or a
//! process, and nothing that decides.

mod alarm;
pub mod api;
pub mod archive;
pub mod bundles;
mod busy_reporter;
pub mod change;
pub mod conditions;
pub mod config;
pub mod drive;
mod effort;
pub mod feed;
pub mod files;
pub mod gate;
pub mod generation;
pub mod http;
pub mod keys;
pub mod launcher;
pub mod listen;
pub mod log;
pub mod membership;
pub mod mesh;
mod misuse;
pub mod monitor;
pub mod operator;
pub mod priority;
pub mod process;
pub mod recorder;
pub mod repair;
mod run;
pub mod sabotage;
pub mod shell;
mod signals;
pub mod stalls;
#[cfg(test)]
mod tests;
pub mod typed;
mod uptime;

pub use config::Config;
pub use drive::drive;
pub use misuse::Misuse;
pub use operator::Operator;
pub use run::run;
pub use shell::{Launch, Shell};
