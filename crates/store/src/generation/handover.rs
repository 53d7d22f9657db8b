//! The last steps of a `restore`. Its one commit point is the renaming of `parts.draft` to `parts`. What is left to do
//! after that is noted in the folder that is renamed, so that a second run can finish it.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use anyhow::Context;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::membership::Stamp;
use quayside_host::{Config, keys, misuse};
use quayside_wire::TicketIssuer;
use serde::{Deserialize, Serialize};

const FILE: &str = "unfinished-restore";

#[derive(Clone, Serialize, Deserialize)]
pub struct Handover {
    pub lineage: Lineage,
    /// The stores that were read, and whether the first was taken over.
    pub source: (String, bool),
    pub makes_keys: bool,
    /// As PEM, if history knows of it.
    pub ticket_key: Option<String>,
    /// All that the operator must be told.
    pub report: String,
}

pub(super) fn draft(home: &Home) -> PathBuf {
    home.0.join("parts.draft")
}

impl Handover {
    pub fn commit(&self, home: &Home, config: &Config) -> anyhow::Result<()> {
        keys::write_secret(&draft(home).join(FILE), &serde_json::to_vec(self)?)?;
        config.enclose_moves(&draft(home))?;
        config.save()?;
        Ok(Files::real().rename(&draft(home), &home.disks())?)
    }

    /// That of a restore which was cut short after its commit point, unless its world has run since.
    pub fn unfinished(home: &Home) -> anyhow::Result<Option<Handover>> {
        let handover: Handover = match fs::read(home.disks().join(FILE)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(None);
            }
            read => serde_json::from_slice(&read?)?,
        };
        let config = Config::load(&home.config())?;
        let mut disks = config.parts.keys().filter(|part| part.has_disk()).map(|&part| home.disk(part));
        Ok(disks.all(|disk| Stamp::lineage_in(&disk) == Some(handover.lineage)).then_some(handover))
    }

    /// Each step can be made again.
    pub fn finish(&self, home: &Home) -> anyhow::Result<()> {
        self.finish_on(&Files::real(), home)
    }

    pub(super) fn finish_on(&self, files: &Files, home: &Home) -> anyhow::Result<()> {
        let steps = || {
            let config = Config::load(&home.config())?;
            files.sync_name(&home.disks())?;
            if self.makes_keys {
                let has_one = keys::ticket_issuer(&config).is_ok() || keys::ticket_checker(&config).is_ok();
                if let Some(pem) = self.ticket_key.as_ref().filter(|_| !has_one) {
                    keys::keep_ticket_issuer(&config, &TicketIssuer::from_pem(pem)?)?;
                }
                keys::make_missing(&config)?;
            }
            match io::stdout().write_all(self.report.as_bytes()) {
                Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error.into()),
                _ => {}
            }
            // A run that is killed in a sync must leave a note to go on from. So the key is wiped for good first, and the
            // removal is not synced: if a power cut brings the note back, a second run only repeats the report.
            let note = home.disks().join(FILE);
            files.replace(&note, &serde_json::to_vec(&Handover { ticket_key: None, ..self.clone() })?)?;
            fs::remove_file(note)?;
            anyhow::Ok(())
        };
        steps()
            .with_context(|| misuse!("{} is nearly restored; run the same command again", home.0.display()))
    }
}
