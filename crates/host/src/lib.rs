//! What every process of a cluster, and every command, needs of its machine: the cluster's file, keys, disks, ports and
//! clocks. It runs no part.

pub mod bundles;
pub mod busy_reporter;
pub mod clock;
pub mod conditions;
pub mod config;
pub mod disk_watch;
pub mod files;
pub mod home;
pub mod http;
pub mod keys;
pub mod launch;
pub mod listen;
pub mod membership;
mod misuse;
pub mod priority;
pub mod process;
pub mod sabotage;
pub mod stalls;
pub mod tcp;
pub mod timings;
pub mod typed;

pub use config::Config;
pub use launch::Launch;
pub use misuse::Misuse;
