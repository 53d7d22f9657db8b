//! Changing a running cluster to a new file or program. See `docs/changing.md`.
//!
//! The operator's [`Conductor`] gives signed orders to an [`Agent`] in each machine's supervisor. Everything is staged
//! beside what runs, a vote (`decision`) says whether it is used, and each machine then puts it in place by itself.

mod agent;
mod carrying;
mod conductor;
mod decision;
mod draft;
mod ledger;
mod line;
mod orders;
mod plan;
mod programs;
mod staging;

pub use self::agent::{Agent, SWITCHED, Turn, ask_spares, has_a_supervisor_running};
pub use self::conductor::{Conductor, LONGEST_STOP_S, Step, Wish, finish_earlier_change, keep_changes_out};
pub use self::decision::Outcome;
pub use self::draft::{check_has_no_draft, has_unfinished_draft};
pub use self::ledger::{Account, last_change};
pub use self::programs::start_again;
pub use self::staging::check_here;
