//! The venue's history in the object store: `segments/` and `checkpoints/`, each named by its last tick.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig};
use quayside_cluster::archive::{SEGMENT_TICKS, Snapshot};
use quayside_world::Tick;
use tokio::runtime::Runtime;

use super::FolderStore;
use super::format::{self, Damaged, Segment};
use crate::Config;
use crate::files::Files;

const SEGMENTS: &str = "segments";
const CHECKPOINTS: &str = "checkpoints";

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot open the history at {0}: {1}")]
    Open(String, std::io::Error),
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error("cannot read {0}: {1}")]
    Damaged(Path, Damaged),
    #[error("{0} is there already, from another world; give this one an empty folder or prefix")]
    Foreign(Path),
}

/// Its calls block, so they must not be made from an async task.
pub struct History {
    store: Arc<dyn ObjectStore>,
    runtime: Runtime,
}

impl History {
    pub fn of(config: &Config) -> Result<History, HistoryError> {
        match config.store.starts_with("s3://") {
            true => History::in_s3(&config.store),
            false => History::in_folder(&config.beside(&config.store)),
        }
    }

    /// At `s3://bucket/prefix`, with the usual `AWS_*` variables in the environment.
    pub fn in_s3(address: &str) -> Result<History, HistoryError> {
        // The S3 client takes the process's default cryptography. It is no error if that is set already.
        #[expect(deprecated, reason = "ring is what the rest of the program is built with")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let rest = address.trim_start_matches("s3://");
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        // The archive tries again by itself, and another may take over meanwhile.
        let retry =
            RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(10), ..Default::default() };
        let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).build()?;
        History::over(Arc::new(PrefixStore::new(s3, prefix)))
    }

    pub fn in_folder(folder: &std::path::Path) -> Result<History, HistoryError> {
        let store = FolderStore::open(Files::real(), folder)
            .map_err(|error| HistoryError::Open(folder.display().to_string(), error))?;
        History::over(Arc::new(store))
    }

    pub fn over(store: Arc<dyn ObjectStore>) -> Result<History, HistoryError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        Ok(History { runtime: runtime.map_err(|error| HistoryError::Open(store.to_string(), error))?, store })
    }

    pub fn put_segment(&self, segment: &Segment) -> Result<(), HistoryError> {
        let last = segment.entries.last().expect("a segment is never empty").orders.tick;
        self.put(path(SEGMENTS, last), segment.encode(), |old| Ok(Segment::decode(old)? == *segment))
    }

    pub fn put_checkpoint(&self, snapshot: &Snapshot) -> Result<(), HistoryError> {
        let (path, bytes) = (path(CHECKPOINTS, snapshot.checkpoint.tick), format::encode_snapshot(snapshot));
        self.put(path, bytes, |old| Ok(format::decode_snapshot(old)? == *snapshot))
    }

    /// The segment that holds `tick`.
    pub fn segment(&self, tick: Tick) -> Result<Segment, HistoryError> {
        self.get(path(SEGMENTS, Tick(tick.0.next_multiple_of(SEGMENT_TICKS))), Segment::decode)
    }

    pub fn checkpoint(&self, tick: Tick) -> Result<Snapshot, HistoryError> {
        self.get(path(CHECKPOINTS, tick), format::decode_snapshot)
    }

    /// The last tick and the size in bytes of each segment, in order.
    pub fn segments(&self) -> Result<Vec<(Tick, u64)>, HistoryError> {
        self.list(SEGMENTS)
    }

    /// The tick and the size in bytes of each checkpoint, in order.
    pub fn checkpoints(&self) -> Result<Vec<(Tick, u64)>, HistoryError> {
        self.list(CHECKPOINTS)
    }

    /// Never replaces a sound file by one that says something else.
    fn put(
        &self,
        path: Path,
        bytes: Vec<u8>,
        same: impl Fn(&[u8]) -> Result<bool, Damaged>,
    ) -> Result<(), HistoryError> {
        let payload = PutPayload::from(bytes);
        match self.runtime.block_on(self.store.put_opts(&path, payload.clone(), PutMode::Create.into())) {
            Err(object_store::Error::AlreadyExists { .. }) => {}
            first_try => return Ok(first_try.map(drop)?),
        }
        if let Ok(false) = self.get(path.clone(), |old| Ok(same(old)))? {
            return Err(HistoryError::Foreign(path));
        }
        // Written again even if it is the same, as whoever wrote it may have died before it was synced.
        Ok(self.runtime.block_on(self.store.put(&path, payload)).map(drop)?)
    }

    fn get<T>(&self, path: Path, decode: impl Fn(&[u8]) -> Result<T, Damaged>) -> Result<T, HistoryError> {
        let bytes = self.runtime.block_on(async { self.store.get(&path).await?.bytes().await })?;
        decode(&bytes).map_err(|damage| HistoryError::Damaged(path, damage))
    }

    fn list(&self, kind: &str) -> Result<Vec<(Tick, u64)>, HistoryError> {
        let objects = self.runtime.block_on(self.store.list_with_delimiter(Some(&kind.into())))?.objects;
        let tick = |path: &Path| path.filename()?.strip_suffix(".bin")?.parse().ok().map(Tick);
        let mut found = Vec::from_iter(objects.iter().filter_map(|it| Some((tick(&it.location)?, it.size))));
        found.sort();
        Ok(found)
    }
}

fn path(kind: &str, tick: Tick) -> Path {
    format!("{kind}/{:012}.bin", tick.0).into()
}
