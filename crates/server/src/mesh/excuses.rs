//! A spare's request that a replica's group do without one of them (`quayside_cluster::repair`). It reaches the replica only once
//! this machine has shown that it could note the move, and is taken back as soon as a new process holds the post.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::Excuse;
use quayside_host::config::Moves;
use serde::{Deserialize, Serialize};

/// It is made with the key of the replica that is to be excused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AskExcuse {
    /// How many posts the new one is to replace.
    pub replaces: usize,
}

#[derive(Default)]
pub(super) struct Excuses {
    /// They wait for the `trial`.
    asked: BTreeMap<ReplicaId, usize>,
    granted: BTreeMap<ReplicaId, usize>,
    /// One at a time, as the disk may hang.
    trial: Option<JoinHandle<bool>>,
}

impl Excuses {
    pub fn ask(&mut self, replica: ReplicaId, AskExcuse { replaces }: AskExcuse, home: Option<PathBuf>) {
        self.asked.insert(replica, replaces);
        let warn = |error: &std::io::Error| {
            tracing::warn!(
                "no spare can take over from another machine while this one cannot note that: {error}"
            )
        };
        let try_disk = move || home.is_none_or(|home| Moves::try_saving(&home).inspect_err(warn).is_ok());
        self.trial = self.trial.take().or_else(|| thread::Builder::new().spawn(try_disk).ok());
    }

    /// What the replica `me` is to be told now.
    pub fn take_news(&mut self, me: Address, known: &Moves) -> Vec<Excuse> {
        let Address::Log(group, _) = me else { return Vec::new() };
        let is_over = |&replica: &ReplicaId, &mut replaces: &mut usize| {
            let post = known.posts.get(&Address::Log(group, replica));
            post.is_some_and(|post| (post.replaces.len(), !post.is_pending) > (replaces, false))
        };
        let mut news = Vec::new();
        if let Some(trial) = self.trial.take_if(|trial| trial.is_finished()) {
            let (asked, could_save) = (std::mem::take(&mut self.asked), trial.join().unwrap_or(false));
            news.extend(asked.keys().map(|&replica| Excuse { replica, is_excused: could_save }));
            self.granted.extend(asked);
        }
        let over = self.granted.extract_if(.., is_over);
        news.extend(over.map(|(replica, _)| Excuse { replica, is_excused: false }));
        news
    }
}
