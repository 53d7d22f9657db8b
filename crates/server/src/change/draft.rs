//! The operator's own file and keys, as they are to be after a change. They are synced before any machine hears of it, so
//! that a new authority's key outlives a command that is killed.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use super::orders::Change;
use super::staging::{Staging, adopt, adopt_keys, is_a_members, unless_absent};
use crate::files::Files;
use crate::launcher::Home;
use crate::{Config, keys};

pub struct Draft(Staging);

/// Whether a `change` was begun from this file, and has not ended or was killed.
pub fn has_unfinished_draft(config: &Path) -> bool {
    Draft::beside(config).change().is_some()
}

impl Draft {
    pub fn beside(config: &Path) -> Draft {
        Draft(Staging(Home(Home(config.with_file_name("")).changes().join("draft"))))
    }

    pub fn keys(&self) -> PathBuf {
        self.0.keys()
    }

    fn label(&self) -> PathBuf {
        self.0.0.0.join("change.json")
    }

    pub fn change(&self) -> Option<Change> {
        serde_json::from_slice(&fs::read(self.label()).ok()?).ok()
    }

    /// `text` is that of the file.
    pub fn write(
        &self,
        change: &Change,
        config: &Config,
        text: &str,
        new_authority: bool,
    ) -> anyhow::Result<()> {
        self.discard()?;
        DirBuilder::new().mode(0o700).recursive(true).create(self.keys())?;
        let is_inner = |key: &Path| {
            is_a_members(key) || [keys::AUTHORITY, keys::AUTHORITY_KEY].iter().any(|it| key.ends_with(it))
        };
        for key in
            Files::real().list(&config.keys_folder())?.iter().filter(|key| is_inner(key) && !new_authority)
        {
            fs::copy(key, self.keys().join(key.file_name().expect("it was listed")))?;
        }
        keys::make_certificates(config, &self.keys(), &[])?;
        fs::write(self.0.0.config(), text)?;
        self.0.sync()?;
        Ok(Files::real().replace(&self.label(), &serde_json::to_vec(change)?)?)
    }

    pub fn adopt(&self, config: &Path, keys: &Path) -> io::Result<()> {
        adopt_keys(&self.keys(), keys)?;
        adopt(&self.0.0.config(), config)
    }

    pub fn discard(&self) -> io::Result<()> {
        unless_absent(fs::remove_file(self.label()))?;
        self.0.discard()
    }
}
