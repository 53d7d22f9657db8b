//! Where a broadcast goes, and what it shows.

use std::collections::BTreeSet;
use std::path::{Component, PathBuf};

use quayside_wire::MAX_TOPIC_BYTES;
use serde::{Deserialize, Serialize};

use crate::config::StorePlace;
use crate::home::Home;
use crate::{Config, Misuse, misuse};

/// The `[broadcast]` table of a cluster's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { to = \"broadcast\" }")]
pub struct Broadcast {
    /// A folder, or a URL such as `s3://bucket/prefix`.
    pub to: String,
    /// Those whose cues are shown. A cue's data is anybody's text, and may name a fan.
    #[serde(default = "Broadcast::usual_topics")]
    pub topics: BTreeSet<String>,
}

impl Default for Broadcast {
    fn default() -> Broadcast {
        Broadcast { to: "broadcast".into(), topics: Broadcast::usual_topics() }
    }
}

impl Broadcast {
    pub fn usual_topics() -> BTreeSet<String> {
        ["jump", "lights", "song"].map(String::from).into()
    }

    pub fn place(&self, config: &Config) -> Result<StorePlace, Misuse> {
        StorePlace::parse(&self.to, &config.beside(""))
    }

    pub fn validate(&self, config: &Config) -> Result<(), Misuse> {
        if let Some(topic) = self.topics.iter().find(|it| !(1..=MAX_TOPIC_BYTES).contains(&it.len())) {
            return Err(misuse!("{topic:?} is no topic; one is 1 to {MAX_TOPIC_BYTES} bytes"));
        }
        let home = Home(config.beside(""));
        let folders = [config.keys_folder(), config.bundles_folder(), home.disks(), config.beside("logs")];
        let mut private = [StorePlace::of(config)?].into_iter().chain(folders.map(StorePlace::Folder));
        private.try_for_each(|private| keep_apart(&self.place(config)?, &private))
    }
}

/// A broadcast's place is made public as a whole, so it must not hold anything private.
pub fn keep_apart(public: &StorePlace, private: &StorePlace) -> Result<(), Misuse> {
    let whole = |place: &StorePlace| match place {
        StorePlace::Folder(folder) => {
            // Step by step, as its end may not exist yet.
            let absolute = std::path::absolute(folder).unwrap_or(folder.clone());
            absolute.components().fold(PathBuf::new(), |mut path, step| {
                match step {
                    Component::ParentDir => _ = path.pop(),
                    _ => path.push(step),
                }
                path.canonicalize().unwrap_or(path)
            })
        }
        bucket => bucket.to_string().into(),
    };
    match whole(private).starts_with(whole(public)) {
        true => {
            Err(misuse!("{public} holds {private}, which is private; give the broadcast a place of its own"))
        }
        false => Ok(()),
    }
}
