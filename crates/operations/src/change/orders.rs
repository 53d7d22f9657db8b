//! What the command tells a supervisor. The two may be different builds, so this is JSON, to which a later one may only add.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::Epoch;
use quayside_world::RULES_VERSION;
use serde::{Deserialize, Serialize};

use super::decision::Outcome;

/// A machine gives a change up when it has not heard from the command for this long, and the command likewise.
pub const SILENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub id: u64,
    /// In words.
    pub what: String,
    /// Whether it opens a new generation. If not, no part is halted.
    pub switches: bool,
    /// The SHA-256 of the program to switch to.
    pub program: String,
    /// With their supervisors' addresses.
    pub voters: BTreeMap<MachineId, String>,
    pub longest_stop: Duration,
    /// That of the file which it brings.
    #[serde(default)]
    pub epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered with a [`Description`].
    Describe,
    /// Answered with the store's last claim, as this machine sees it.
    ReadClaim,
    Open {
        change: Change,
        is_needed: bool,
    },
    /// The command is still there.
    Hold,
    /// The bytes that follow go into a staged file, which ends with them.
    Put {
        path: PathBuf,
        offset: u64,
    },
    /// The new program is to try the staged file and keys.
    Check,
    /// Of all that is staged.
    Sync,
    Halt,
    /// Answered with all of a part's files but its log.
    ReadFolder {
        part: String,
    },
    ReadLog {
        part: String,
        has: Option<(u64, u64)>,
    },
    GetReady,
    /// Answered with the ballot.
    VoteToGo,
    /// The command has finished. Without an outcome, the machine gives up, and asks the voters. With one, it answers when it
    /// has carried that out.
    End(Option<Outcome>),
    /// For how long ticks stood still, now that they move again.
    Measured(Duration),
}

impl Order {
    /// A line of JSON, and then the bytes.
    pub fn pack(&self, id: u64, bytes: &[u8]) -> Vec<u8> {
        [&serde_json::to_vec(&(id, self)).expect("it is plain data"), &b"\n"[..], bytes].concat()
    }

    pub fn unpack(body: &[u8]) -> anyhow::Result<(u64, Order, &[u8])> {
        let end = body.iter().position(|&byte| byte == b'\n').context("the order has no end")?;
        let (id, order) =
            serde_json::from_slice(&body[..end]).context("this build does not know that order")?;
        Ok((id, order, &body[end + 1..]))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub commit: String,
    pub sha256: String,
    pub rules: u32,
    pub players_protocol: u32,
}

impl Build {
    pub fn this(commit: &str, sha256: String) -> Build {
        Build {
            commit: commit.into(),
            sha256,
            rules: RULES_VERSION,
            players_protocol: quayside_wire::VERSION.into(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    pub build: Build,
    /// The cluster's file that it goes by.
    pub config: String,
    pub running: Vec<String>,
    /// Those of them that have not started again since a change gave them new settings. `config` has their old posts.
    #[serde(default)]
    pub outdated: Vec<String>,
    /// Its `--data`, from the root.
    pub data: PathBuf,
    /// The SHA-256 of each program that it may switch to.
    pub programs: Vec<String>,
    pub accepts_programs: bool,
    /// The SHA-256 of its `authority.pem`, which also says which keys have been replaced.
    pub authority: String,
    /// Its `tickets.pub`.
    #[serde(default)]
    pub ticket_key: Option<String>,
}

/// A path that has come from another machine, inside `folder`.
pub fn within(folder: &Path, path: &Path) -> anyhow::Result<PathBuf> {
    ensure!(
        path.components().all(|it| matches!(it, Component::Normal(_))),
        "{path:?} leads out of its folder"
    );
    Ok(folder.join(path))
}
