//! The shells around the cluster's parts: everything that touches a socket, a disk, a clock, a thread or a
//! process, and nothing that decides.

mod alarm;
pub mod api;
pub mod archive;
pub mod bundles;
mod busy_reporter;
pub mod config;
pub mod drive;
pub mod files;
pub mod gate;
pub mod generation;
pub mod http;
pub mod keys;
pub mod launcher;
pub mod log;
pub mod membership;
pub mod mesh;
mod misuse;
pub mod monitor;
pub mod operator;
pub mod process;
pub mod recorder;
mod run;
pub mod sabotage;
pub mod shell;
mod signals;
#[cfg(test)]
mod tests;
mod uptime;

pub use config::Config;
pub use drive::drive;
pub use misuse::Misuse;
pub use operator::Operator;
pub use run::run;
pub use shell::{Launch, Shell};
