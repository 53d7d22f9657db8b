//! What a part's process is started with.

use std::path::PathBuf;

use quayside_cluster::Address;

use crate::Config;

/// In the environment of a part that its launcher knows never to have run in its generation.
pub const FIRST_START: &str = "QUAYSIDE_FIRST_START";

/// What `quayside run` was told.
#[derive(Clone, Debug)]
pub struct Launch {
    pub config: Config,
    pub me: Address,
    /// This part's own folder.
    pub data: PathBuf,
    pub record: Option<PathBuf>,
    pub sabotage: Option<PathBuf>,
    /// The commit that this program was built from.
    pub build: &'static str,
}
