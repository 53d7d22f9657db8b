//! The shells around the cluster's parts: each runs one on the inner network, and gives it threads and a monitor.

pub mod api;
mod archive;
pub mod ask;
pub mod drive;
mod effort;
pub mod gate;
pub mod last_ticks;
mod log;
pub mod mesh;
pub mod monitor;
pub mod operator;
pub mod recorder;
mod rest;
mod routes;
mod run;
pub mod shell;
mod signals;
mod stand_ins;
mod stopping;
mod store_probe;
mod uptime;
pub mod whereabouts;

pub use drive::drive;
pub use operator::Operator;
pub use run::run;
pub use shell::Shell;
