//! An object store in a folder. `object_store` reads it, and [`Files`] lists and writes it.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;
use std::{fmt, io};

use futures_core::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMode,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use quayside_host::files::Files;

/// Its writes and listings block the calling task.
#[derive(Debug)]
pub struct FolderStore {
    files: Files,
    root: PathBuf,
    /// That of the root, as it was opened.
    device: u64,
    reader: LocalFileSystem,
}

impl FolderStore {
    /// Makes the folder if it is not there.
    pub fn open(files: Files, root: &std::path::Path) -> io::Result<FolderStore> {
        files.create_dir_all(root)?;
        FolderStore::in_existing(files, root)
    }

    /// It writes and syncs nothing, so the folder may be on any medium.
    pub(super) fn in_existing(files: Files, root: &std::path::Path) -> io::Result<FolderStore> {
        let root = root.canonicalize()?;
        let (files, device) = (super::owned::for_the_owner_of(&root, files), root.metadata()?.dev());
        Ok(FolderStore { files, device, reader: LocalFileSystem::new_with_prefix(&root)?, root })
    }

    pub(super) fn root(&self) -> &std::path::Path {
        &self.root
    }

    /// A mount that has gone leaves no folder, or an empty one on another device. That lacks no file, and must get none.
    fn check_is_there(&self) -> Result<()> {
        if self.root.metadata().is_ok_and(|it| it.dev() == self.device) {
            return Ok(());
        }
        let source = format!("{self} has gone since it was opened, as with a lost mount").into();
        Err(Error::Generic { store: "folder", source })
    }

    /// Never the root: if that has gone, as with a lost mount, the write must fail.
    fn create_folders_of(&self, file: &std::path::Path) -> io::Result<()> {
        let folders = Vec::from_iter(file.ancestors().skip(1).take_while(|&folder| folder != self.root));
        folders.into_iter().rev().try_for_each(|folder| self.files.create_dir(folder))
    }
}

#[async_trait::async_trait]
impl ObjectStore for FolderStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.check_is_there()?;
        let file = self.reader.path_to_filesystem(location)?;
        let bytes = payload.as_ref().concat();
        let write = match options.mode {
            PutMode::Create => Files::write_new,
            PutMode::Overwrite => Files::replace,
            PutMode::Update(_) => return Err(unsupported("conditional updates")),
        };
        match self.create_folders_of(&file).and_then(|()| write(&self.files, &file, &bytes)) {
            Ok(()) => Ok(PutResult { e_tag: None, version: None, extensions: Default::default() }),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists && file.is_file() => {
                Err(Error::AlreadyExists { path: file.display().to_string(), source: error.into() })
            }
            Err(error) => {
                let source = format!("cannot write {}: {error}", file.display()).into();
                Err(Error::Generic { store: "folder", source })
            }
        }
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported("uploads in parts"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported("copies"))
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        match self.reader.get_opts(location, options).await {
            Err(error @ Error::NotFound { .. }) => self.check_is_there().and(Err(error)),
            read => read,
        }
    }

    /// None is told of before all are synced, so a power cut undoes nothing that a caller has gone on from.
    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let (files, root, deleting) =
            (self.files.clone(), self.root.clone(), self.reader.delete_stream(locations));
        let synced = async move {
            let deleted: Vec<Path> = deleting.try_collect().await?;
            let folders = deleted.iter().filter_map(|it| Some(root.join(it.as_ref()).parent()?.to_owned()));
            for folder in BTreeSet::from_iter(folders) {
                files.system().sync_dir(&folder).map_err(|error| {
                    let source = format!("cannot sync {}: {error}", folder.display()).into();
                    Error::Generic { store: "folder", source }
                })?;
            }
            Ok::<_, Error>(stream::iter(deleted).map(Ok))
        };
        stream::once(synced).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.reader.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned().unwrap_or_default();
        let folder = self.root.join(prefix.as_ref());
        let paths = match self.files.list(&folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || folder.is_file() => Vec::new(),
            listed => listed.map_err(|error| {
                let source = format!("cannot list {}: {error}", folder.display()).into();
                Error::Generic { store: "folder", source }
            })?,
        };
        let (mut objects, mut common_prefixes) = (Vec::new(), Vec::new());
        for path in paths.iter().filter(|path| !Files::is_draft(path)) {
            let location = prefix.clone().join(&*path.file_name().unwrap_or_default().to_string_lossy());
            let (size, written) = match path.metadata() {
                Ok(found) if found.is_dir() => {
                    common_prefixes.push(location);
                    continue;
                }
                Ok(found) => (found.len(), found.modified().ok()),
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                // It is there all the same, and whoever reads it is told what is wrong. `object_store` would leave it out.
                Err(_) => (0, None),
            };
            let last_modified = written.unwrap_or_else(SystemTime::now).into();
            objects.push(ObjectMeta { location, last_modified, size, e_tag: None, version: None });
        }
        self.check_is_there()?;
        Ok(ListResult { objects, common_prefixes, extensions: Default::default() })
    }
}

impl fmt::Display for FolderStore {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

fn unsupported(what: &str) -> Error {
    Error::NotSupported { source: format!("a folder takes no {what}").into() }
}
