//! The files of an outbox, as they go from one archive's disk to another's.

use std::path::{Path, PathBuf};
use std::{fs, io};

use quayside_archive::Completion;
use quayside_cluster::protocol::catalogue::FileId;
use quayside_cluster::protocol::message::{OfferOutbox, OutboxFile};
use quayside_host::files::Files;

use super::outbox::OUTBOX;
use super::own_copy::id_of;
use super::{Kind, Outbox, Unpacked};

/// Where the files are until all have come, as part of an outbox must never be delivered.
const GATHERED: &str = "outbox.gathered";

pub(super) struct OutboxExchange {
    /// The archive's.
    folder: PathBuf,
}

impl OutboxExchange {
    /// A fetch that was cut short begins again.
    pub fn in_folder(folder: &Path) -> OutboxExchange {
        let exchange = OutboxExchange { folder: folder.into() };
        if let Err(error) = exchange.discard_gathered() {
            tracing::warn!(%error, "cannot delete {GATHERED}");
        }
        exchange
    }

    pub fn contents(&self) -> io::Result<OfferOutbox> {
        let files = Outbox::of(&self.folder).files()?.iter().filter_map(|file| id_of(&file.name)).collect();
        Ok(OfferOutbox { files })
    }

    pub fn read(&self, file: FileId) -> io::Result<OutboxFile> {
        Ok(OutboxFile { file, bytes: fs::read(self.folder.join(OUTBOX).join(name_of(file)))?.into() })
    }

    pub fn discard_gathered(&self) -> io::Result<()> {
        let gathered = self.folder.join(GATHERED);
        if gathered.try_exists()? { fs::remove_dir_all(gathered) } else { Ok(()) }
    }

    pub fn gather(
        &self,
        file: FileId,
        bytes: &[u8],
        is_first: bool,
        completes: Option<Completion>,
    ) -> io::Result<()> {
        let (disk, gathered) = (Files::real(), self.folder.join(GATHERED));
        match (Unpacked::of(bytes), completes) {
            (Err(damage), _) if damage.is_rot() || completes.is_some() => {
                return Err(io::Error::other(damage));
            }
            (Ok(opening), Some(Completion { link, .. })) if opening.link() != link => {
                return Err(io::Error::other("it is not the opening that the log names"));
            }
            _ => {}
        }
        if is_first {
            self.discard_gathered()?;
            disk.create_dir(&gathered)?;
        }
        disk.replace(&gathered.join(name_of(file)), bytes)?;
        if completes.is_none() {
            return Ok(());
        }
        disk.rename(&gathered, &self.folder.join(OUTBOX))?;
        tracing::info!("fetched the end of the last generation's history, which the store may lack");
        Ok(())
    }
}

fn name_of(file: FileId) -> String {
    Kind::from(file.kind).name(file.tick).replace('/', "-")
}
