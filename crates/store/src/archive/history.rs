//! An object store that holds a venue's history. It reads files, and adds them; it never replaces one.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpConnector, ReqwestConnector};
use object_store::path::{Path, PathPart};
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectMeta, ObjectStore, PutMode, RetryConfig};
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::protocol::message::Receipt;
use quayside_history::Line;
use quayside_host::config::StorePlace;
use quayside_host::files::{Files, Space};
use quayside_host::{Config, Misuse};
use quayside_wire::Time;
use quayside_world::Tick;
use rustix::io::Errno;
use tokio::runtime::Runtime;

use super::beginning::Beginning;
use super::branched::Branched;
use super::last_stored::EndNote;
use super::read::{self, Answer, Source};
use super::s3_guard::{Doubt, Guarded};
use super::stored::{Damaged, Kind, StoredFile, Unpacked, damaged, decompress};
use super::{FolderStore, Segment};

/// So many of a bucket's files are tried, to see whether it gives any.
const WITNESSES: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(transparent)]
    Address(#[from] Misuse),
    #[error("cannot open the history at {0}: {1}")]
    Open(String, std::io::Error),
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error("cannot read {0}: {1}")]
    Damaged(String, Damaged),
    /// The file is sound, so nothing may pass over it as if it were lost.
    #[error("cannot read {0}: {1}")]
    Newer(String, Damaged),
    /// It may be sound all the same.
    #[error("the store lists {0}, but does not give it: {1}")]
    Withheld(String, String),
    /// History is sound, for all that this machine can tell.
    #[error(transparent)]
    Host(#[from] quayside_rules::HostFault),
    #[error("the history has a hole: {0} is missing")]
    Hole(String),
    /// Nothing is wrong with the store.
    #[error(
        "the history up to tick {0} was pruned while it was being read; run this again, or on a copy of the store"
    )]
    PrunedMeanwhile(Tick),
    #[error("the history has forked: {0}")]
    Fork(String),
    #[error(
        "these folders are copies, and their cluster has no name of its own yet; if that lasts, restart this archive"
    )]
    Unnamed,
    /// It is somebody else's, in these words.
    #[error("{0}")]
    Claimed(String),
}

impl HistoryError {
    pub(super) fn unreadable(name: String, damage: Damaged) -> HistoryError {
        match damage {
            Damaged::Newer(..) => HistoryError::Newer(name, damage),
            _ => HistoryError::Damaged(name, damage),
        }
    }

    /// Whether it lies in what the store holds, and not in reaching it or in this program.
    pub fn is_in_the_history(&self) -> bool {
        !matches!(
            self,
            HistoryError::Address(_)
                | HistoryError::Open(..)
                | HistoryError::Store(_)
                | HistoryError::Withheld(..)
                | HistoryError::Host(_)
                | HistoryError::Unnamed
                | HistoryError::PrunedMeanwhile(_)
                | HistoryError::Newer(..)
        )
    }
}

/// None if the store lacks it, or has it damaged. A failure to reach it is no sign of that, and stays an error.
pub fn unless_lost<T>(read: Result<T, HistoryError>) -> Result<Option<T>, HistoryError> {
    match read {
        Err(error) if error.is_in_the_history() => Ok(None),
        read => read.map(Some),
    }
}

/// Its calls block, so they must not be made from an async task.
pub struct History {
    store: Arc<dyn ObjectStore>,
    /// The same.
    branched: Branched,
    runtime: Arc<Runtime>,
    /// None for a bucket.
    folder: Option<Arc<std::path::Path>>,
    passes_over_withheld_files: bool,
    /// Other copies of the same history, which are only read. See [`History::with_copies`].
    pub(super) others: Vec<History>,
    /// See [`History::witnessed_by`].
    pub(super) witnesses: Vec<EndNote>,
    /// These stand in for segments. See [`History::with_doubles`].
    pub(super) doubles: BTreeMap<Tick, Vec<u8>>,
    /// And this for the checkpoint at which history has been pruned.
    pub(super) double_of_the_cut: Option<(Tick, Vec<u8>)>,
    /// See [`History::minding_prunes`].
    pub(super) beginning: Option<Beginning>,
}

impl History {
    pub fn of(config: &Config) -> Result<History, HistoryError> {
        History::create(&StorePlace::of(config)?)
    }

    /// Makes a folder that is not there. S3 is reached by the usual `AWS_*` variables in the environment.
    pub fn create(place: &StorePlace) -> Result<History, HistoryError> {
        match place {
            StorePlace::Folder(folder) => History::in_folder(folder),
            StorePlace::S3 { bucket, prefix } => {
                History::in_s3(super::s3_setup::from_environment()?, bucket, prefix)
            }
        }
    }

    /// A folder must be there.
    pub fn open(place: &StorePlace) -> Result<History, HistoryError> {
        let StorePlace::Folder(folder) = place else { return History::create(place) };
        match folder.metadata() {
            Ok(found) if found.is_dir() => {
                let store = FolderStore::in_existing(Files::real(), folder);
                History::over_folder(store.map_err(|error| HistoryError::Open(place.to_string(), error))?)
            }
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Err(HistoryError::Open(place.to_string(), error))
            }
            _ => Err(HistoryError::Hole(format!("the folder {place}"))),
        }
    }

    pub(super) fn in_s3(s3: AmazonS3Builder, bucket: &str, prefix: &str) -> Result<History, HistoryError> {
        History::in_s3_by(ReqwestConnector::default(), s3, bucket, prefix)
    }

    pub(super) fn in_s3_by(
        way: impl HttpConnector,
        s3: AmazonS3Builder,
        bucket: &str,
        prefix: &str,
    ) -> Result<History, HistoryError> {
        // The S3 client takes the process's default cryptography. It is no error if that is set already.
        #[expect(deprecated, reason = "ring is what the rest of the program is built with")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        // The archive tries again by itself, and another may take over meanwhile.
        let retry =
            RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(10), ..Default::default() };
        // Not every server can delete in bulk.
        let s3 = s3.with_bucket_name(bucket).with_retry(retry).with_disable_bulk_delete(true);
        // These come from other servers, whose answers are not S3's.
        let credentials = s3.clone().build()?.credentials().clone();
        let s3 = s3.with_credentials(credentials).with_http_connector(Guarded(way)).build()?;
        let under = |prefix| History::over(Arc::new(PrefixStore::new(s3.clone(), prefix)));

        // A history that was begun with its prefix escaped stays there.
        let (escaped, parts) = (Path::from(prefix), prefix.split('/').filter(|part| !part.is_empty()));
        let as_written =
            parts.map(PathPart::parse).collect::<Result<Path, _>>().ok().filter(|it| *it != escaped);
        let earlier = under(escaped)?;
        match as_written {
            Some(prefix) if earlier.wait(earlier.store.list(None).try_next())?.is_none() => under(prefix),
            _ => Ok(earlier),
        }
    }

    pub fn in_folder(folder: &std::path::Path) -> Result<History, HistoryError> {
        let store = FolderStore::open(Files::real(), folder);
        History::over_folder(store.map_err(|error| HistoryError::Open(folder.display().to_string(), error))?)
    }

    pub fn over_folder(store: FolderStore) -> Result<History, HistoryError> {
        let folder = Some(store.root().into());
        Ok(History { folder, ..History::over(Arc::new(store))? })
    }

    pub fn over(store: Arc<dyn ObjectStore>) -> Result<History, HistoryError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| HistoryError::Open(store.to_string(), error))?;
        Ok(History::of_line(Branched::new(store), runtime.into()))
    }

    fn of_line(branched: Branched, runtime: Arc<Runtime>) -> History {
        let (folder, passes_over_withheld_files, others, witnesses, doubles) = Default::default();
        let (store, (double_of_the_cut, beginning)) = (Arc::new(branched.clone()), Default::default());
        History {
            store,
            branched,
            runtime,
            folder,
            passes_over_withheld_files,
            others,
            witnesses,
            doubles,
            double_of_the_cut,
            beginning,
        }
    }

    /// The branches that it reads and writes. They are the live ones, unless it has been told to follow others.
    pub fn line(&self) -> Result<Line, HistoryError> {
        Ok(self.wait(self.branched.line())?)
    }

    pub(crate) fn follow_line(&self, line: Line) {
        self.branched.set(line);
    }

    /// Another line of the same store.
    pub(crate) fn along(&self, line: &Line) -> History {
        let view = History::of_line(Branched::new(self.branched.whole.clone()), self.runtime.clone());
        view.follow_line(line.clone());
        History { folder: self.folder.clone(), ..view }
    }

    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// That of a folder's disk, if it tells, and how much of it any file takes.
    pub(super) fn space(&self) -> Option<(Space, u64)> {
        Space::with_least_file(self.folder.as_deref()?)
    }

    /// From now on a segment or checkpoint that a bucket lists, but will not give while it gives others, counts as damaged. It may be sound
    /// all the same, so this is only for a reader who destroys nothing, and tells of whatever it passes over.
    pub fn passing_over_withheld_files(self) -> History {
        History { passes_over_withheld_files: true, ..self }
    }

    /// This store, and then the other copies.
    pub fn copies(&self) -> impl Iterator<Item = &History> {
        [self].into_iter().chain(&self.others)
    }

    /// Adds those that are not there. If any name is taken by something else, none is written.
    pub fn put(&self, files: &[StoredFile]) -> Result<(), HistoryError> {
        self.wait(async { self.create_all(&self.lacking(files).await?).await })
    }

    pub(crate) fn not_yet_stored<'a>(
        &self,
        files: &'a [StoredFile],
    ) -> Result<Vec<&'a StoredFile>, HistoryError> {
        self.wait(self.lacking(files))
    }

    /// Deletes those of these files that a failed `upgrade` has just added, the last first. It may have failed because
    /// another cluster took one of their names, and that file stays.
    pub(crate) fn take_back(&self, files: &[&StoredFile]) -> Result<(), HistoryError> {
        for file in files.iter().rev() {
            if self.wait(self.get(&file.name))?.is_some_and(|there| there == file.bytes) {
                self.delete(vec![file.name.clone()])?;
            }
        }
        Ok(())
    }

    pub fn delete(&self, names: Vec<String>) -> Result<(), HistoryError> {
        let paths = stream::iter(names).map(|name| Ok(Path::from(name))).boxed();
        Ok(self.wait(self.store.delete_stream(paths).try_for_each(async |_| Ok(())))?)
    }

    pub(super) fn delete_if_there(&self, name: &str) -> Result<(), HistoryError> {
        match self.delete(vec![name.into()]) {
            Err(HistoryError::Store(object_store::Error::NotFound { .. })) => Ok(()),
            deleted => deleted,
        }
    }

    /// The stored segment that holds `tick`, without a look at whether it belongs in the chain.
    pub fn segment(&self, tick: Tick) -> Result<Segment, HistoryError> {
        let last = Tick(tick.0.next_multiple_of(SEGMENT_TICKS));
        self.read(Kind::Segment, last, |file| Ok(file.segment()?.2))
    }

    pub fn checkpoint(&self, tick: Tick) -> Result<FullCheckpoint, HistoryError> {
        self.read(Kind::Checkpoint, tick, Unpacked::full_checkpoint)
    }

    /// The last tick and the size in bytes of each segment, in order.
    pub fn segments(&self) -> Result<Vec<(Tick, u64)>, HistoryError> {
        self.ticks(Kind::Segment)
    }

    /// The last tick of each segment, and when the store says that it was written, in order.
    pub fn segment_dates(&self) -> Result<Vec<(Tick, Time)>, HistoryError> {
        let numbered = self.wait(self.list(Kind::Segment.folder(), ".bin"))?;
        Ok(numbered.iter().map(|(tick, file)| (Tick(*tick), date_of(file))).collect())
    }

    /// The tick and the size in bytes of each checkpoint, in order.
    pub fn checkpoints(&self) -> Result<Vec<(Tick, u64)>, HistoryError> {
        self.ticks(Kind::Checkpoint)
    }

    /// That of the last segment which can be read.
    pub fn last_receipt(&self) -> Result<Option<Receipt>, HistoryError> {
        for (tick, _) in self.segments()?.into_iter().rev() {
            match self.read(Kind::Segment, tick, |file| Ok(file.receipt)) {
                Err(error) if error.is_in_the_history() => {}
                read => return read,
            }
        }
        Ok(None)
    }

    pub fn is_empty(&self) -> Result<bool, HistoryError> {
        Ok(self.checkpoints()?.is_empty() && self.segments()?.is_empty())
    }

    /// The tick and the size in bytes of each file that any copy has, in order.
    pub fn ticks(&self, kind: Kind) -> Result<Vec<(Tick, u64)>, HistoryError> {
        let mut all =
            BTreeMap::from_iter(self.doubles_of(kind).map(|(tick, bytes)| (tick, bytes.len() as u64)));
        for copy in self.copies() {
            let numbered = copy.wait(copy.list(kind.folder(), ".bin"))?;
            all.extend(numbered.into_iter().map(|(tick, file)| (Tick(tick), file.size)));
        }
        Ok(Vec::from_iter(all))
    }

    /// The bytes of a sound file, to be copied.
    pub fn file(&self, kind: Kind, tick: Tick) -> Result<StoredFile, HistoryError> {
        let bytes = match self.read_any_copy(kind, tick, |bytes| kind.unpack(bytes).map(|_| bytes.to_vec())) {
            // Only its checksum can be tested.
            Err(HistoryError::Damaged(_, Damaged::FirstFormat)) => self.read_any_copy(kind, tick, |bytes| {
                decompress(bytes.get(4..).unwrap_or_default()).map(|_| bytes.to_vec())
            }),
            read => read,
        };
        Ok(StoredFile { name: kind.name(tick), bytes: bytes? })
    }

    pub fn read<T>(
        &self,
        kind: Kind,
        tick: Tick,
        decode: impl FnOnce(&Unpacked) -> Result<T, Damaged>,
    ) -> Result<T, HistoryError> {
        let file = self.read_any_copy(kind, tick, |bytes| kind.unpack(bytes))?;
        decode(&file).map_err(|damage| HistoryError::unreadable(kind.name(tick), damage))
    }

    fn read_any_copy<T>(
        &self,
        kind: Kind,
        tick: Tick,
        check: impl Fn(&[u8]) -> Result<T, Damaged>,
    ) -> Result<T, HistoryError> {
        let name = kind.name(tick);
        let double = self.doubles_of(kind).filter(|it| it.0 == tick).map(|it| it.1);
        let double =
            double.map(|it| check(it).map_err(|damage| HistoryError::unreadable(name.clone(), damage)));
        read::from_any(double.chain(self.copies().map(|copy| copy.wait(copy.checked(&name, &check)))))
            .map_err(|error| self.unless_pruned_meanwhile(kind, tick, error))
    }

    /// Reads any file of this one store. If it fails with a hole or with damage, another try would not help.
    pub(super) async fn checked<T>(
        &self,
        name: &str,
        check: impl Fn(&[u8]) -> Result<T, Damaged>,
    ) -> Result<T, HistoryError> {
        let read = read::from_one(self, name, &check).await;
        let can_be_spared = [Kind::Segment.folder(), Kind::Checkpoint.folder(), super::doubles::FOLDER];
        if !(self.passes_over_withheld_files
            && can_be_spared.iter().any(|folder| name.starts_with(folder))
            && matches!(read, Err(HistoryError::Withheld(..)))
            && self.gives_another_file(name).await)
        {
            return read;
        }
        // The whole store may have been away until just now.
        match read::from_one(self, name, &check).await {
            Err(HistoryError::Withheld(name, why)) if self.gives_another_file(&name).await => {
                Err(HistoryError::Damaged(
                    name,
                    damaged(format!("the store lists it, but does not give it: {why}")),
                ))
            }
            read => read,
        }
    }

    /// For what follows, so that several requests can be out at once.
    pub(super) fn wait<T>(&self, requests: impl Future<Output = T>) -> T {
        self.runtime.block_on(requests)
    }

    /// Every name is looked at before it is written, as some servers ignore the condition on a write.
    pub(super) async fn lacking<'a>(
        &self,
        files: &'a [StoredFile],
    ) -> Result<Vec<&'a StoredFile>, HistoryError> {
        let there = try_join_all(files.iter().map(|file| self.has(file))).await?;
        Ok(files.iter().zip(there).filter(|(_, there)| !there).map(|(file, _)| file).collect())
    }

    pub(super) async fn create_all(&self, files: &[&StoredFile]) -> Result<(), HistoryError> {
        let create = async |file: &&StoredFile| {
            let (path, bytes) = (Path::from(&*file.name), file.bytes.clone());
            match self.store.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
                Ok(_) => Ok(()),
                // Another archive was quicker, or an answer was lost and the request sent again.
                Err(_) if self.has(file).await? => Ok(()),
                Err(error) => Err(HistoryError::from(error)),
            }
        };
        try_join_all(files.iter().map(create)).await.map(drop)
    }

    async fn has(&self, file: &StoredFile) -> Result<bool, HistoryError> {
        let Some(mut there) = self.get(&file.name).await? else { return Ok(false) };
        if !file.says_the_same_as(&there) {
            let (name, ours, theirs) = (&file.name, whose(&file.bytes), whose(&there));
            let same = |bytes: &[u8]| {
                file.says_the_same_as(bytes).then(|| bytes.to_vec()).ok_or(damaged("it differs"))
            };
            there = unless_lost(self.checked(name, same).await)?.ok_or_else(|| {
                HistoryError::Fork(format!(
                    "{name} is there already ({theirs}), and differs from ours ({ours})"
                ))
            })?;
        }
        if self.is_folder() {
            // In a folder, whoever wrote it may have died before it was synced. Offering it again does that.
            let offer = self.store.put_opts(&(*file.name).into(), there.into(), PutMode::Create.into()).await;
            offer.map(drop).or_else(|error| match error {
                object_store::Error::AlreadyExists { .. } => Ok(()),
                error => Err(error),
            })?;
        }
        Ok(true)
    }

    pub(super) async fn put_with(
        &self,
        name: &str,
        bytes: &[u8],
        options: object_store::PutOptions,
    ) -> Result<(), HistoryError> {
        Ok(self.store.put_opts(&name.into(), bytes.to_vec().into(), options).await.map(drop)?)
    }

    pub(super) async fn get(&self, name: &str) -> Result<Option<Vec<u8>>, HistoryError> {
        self.get_with(name, GetOptions::default()).await
    }

    pub(super) async fn exists(&self, name: &str) -> Result<bool, HistoryError> {
        Ok(self.get_with(name, GetOptions::new().with_range(Some(0..1))).await?.is_some())
    }

    async fn get_with(&self, name: &str, options: GetOptions) -> Result<Option<Vec<u8>>, HistoryError> {
        let get = async || self.store.get_opts(&name.into(), options.clone()).await?.bytes().await;
        let read = match get().await {
            Err(error) if is_of_the_disk(&error) => get().await,
            read => read,
        };
        match read {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) if is_of_the_disk(&error) => {
                // It is this file's fault only if the rest of the store is still there.
                self.list(Kind::Opening.folder(), ".bin").await?;
                Err(HistoryError::Damaged(name.into(), damaged(error)))
            }
            Err(error)
                if Doubt::behind(&error) == Some(&Doubt::NotFound) && self.lists_as(name, None).await? =>
            {
                Ok(None)
            }
            read => Ok(Some(read?.into())),
        }
    }

    /// For a file that a read has not found, if to be wrong about that would destroy something.
    pub(super) async fn confirm_absence(&self, name: &str) -> Result<(), HistoryError> {
        if self.lists_as(name, None).await? {
            return Ok(());
        }
        let source = format!("it lists {name}, but has answered that there is no such file").into();
        Err(object_store::Error::Generic { store: "S3", source }.into())
    }

    /// In a bucket, which lists names in order.
    async fn listed_size(&self, name: &str) -> Result<Option<u64>, HistoryError> {
        let (path, just_before) =
            (Path::from(name), Path::from(name.trim_end_matches(char::is_alphanumeric)));
        let listed = self.store.list_with_offset(None, &just_before);
        let mut from_there = listed.try_filter(|file| std::future::ready(file.location >= path));
        Ok(from_there.try_next().await?.filter(|file| file.location == path).map(|file| file.size))
    }

    /// A bucket may list its files while it can give none. Then no one of them is to blame.
    async fn gives_another_file(&self, than: &str) -> bool {
        let mut others = self.store.list(None).take(WITNESSES);
        while let Some(Ok(ObjectMeta { location, .. })) = others.next().await {
            if location.as_ref() != than
                && self.store.get_opts(&location, GetOptions::default()).await.is_ok()
            {
                return true;
            }
        }
        false
    }

    pub(super) async fn files_in(&self, folder: &str) -> Result<Vec<ObjectMeta>, HistoryError> {
        Ok(self.store.list_with_delimiter(Some(&folder.into())).await?.objects)
    }

    /// Each file that is named by a number, with that, in order.
    pub(super) async fn list(
        &self,
        folder: &str,
        ending: &str,
    ) -> Result<Vec<(u64, ObjectMeta)>, HistoryError> {
        let objects = self.files_in(folder).await?;
        let number = |path: &Path| path.filename()?.strip_suffix(ending)?.parse().ok();
        let mut found =
            Vec::from_iter(objects.into_iter().filter_map(|it| Some((number(&it.location)?, it))));
        found.sort_by_key(|&(number, _)| number);
        Ok(found)
    }
}

impl Source for History {
    async fn ask(&self, name: &str) -> Result<Answer, HistoryError> {
        match self.get(name).await {
            Err(HistoryError::Store(error)) => match Doubt::behind(&error) {
                Some(Doubt::Withheld(why)) => Ok(Answer::Withheld(why.clone())),
                _ => Err(error.into()),
            },
            read => Ok(read?.map_or(Answer::Absent, Answer::Bytes)),
        }
    }

    async fn lists_as(&self, name: &str, size: Option<u64>) -> Result<bool, HistoryError> {
        // A folder's reads and its listing come from one file system.
        Ok(self.is_folder() || self.listed_size(name).await? == size)
    }
}

/// A bad sector, or a file system that has found the file corrupt. Any other failure may pass, or be put right.
fn is_of_the_disk(error: &object_store::Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let mut numbers = causes.filter_map(|it| Errno::from_io_error(it.downcast_ref()?));
    numbers.any(|it| [Errno::IO, Errno::BADMSG, Errno::UCLEAN].contains(&it))
}

pub(super) fn date_of(file: &ObjectMeta) -> Time {
    Time(file.last_modified.timestamp_micros().max(0) as u64)
}

pub(super) fn whose(bytes: &[u8]) -> String {
    match Unpacked::of(bytes) {
        Ok(Unpacked { header, .. }) => format!("world {}, generation {}", header.world, header.generation),
        Err(damage) => damage.to_string(),
    }
}
