//! The bytes behind a glTF file's URIs: embedded data, or other files.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use data_url::DataUrl;
use percent_encoding::percent_decode_str;

use crate::limits::MOST_BYTES;

#[derive(Clone)]
pub struct Source<'a> {
    pub bytes: Rc<Cow<'a, [u8]>>,
    /// The file, if it is outside the scene's folder.
    pub outside: Option<PathBuf>,
}

pub struct Sources {
    folder: PathBuf,
    /// Each is read once, however many URIs name it.
    files: RefCell<BTreeMap<PathBuf, Source<'static>>>,
    bytes_read: Cell<u64>,
}

impl<'a> Source<'a> {
    pub fn embedded(bytes: impl Into<Cow<'a, [u8]>>) -> Source<'a> {
        Source { bytes: Rc::new(bytes.into()), outside: None }
    }

    /// Other bytes that came from the same place.
    pub fn unpacked(&self, bytes: Vec<u8>) -> Source<'static> {
        Source { outside: self.outside.clone(), ..Source::embedded(bytes) }
    }

    /// Scenery is served to anyone, so a scene from a stranger must not be able to put the operator's files in it.
    pub fn check_public(&self) -> Result<(), String> {
        let refusal =
            |path: &PathBuf| format!("{} is outside the scene's folder; export one .glb", path.display());
        self.outside.as_ref().map(refusal).map_or(Ok(()), Err)
    }
}

impl Sources {
    pub fn new(folder: &Path, bytes_read: u64) -> Sources {
        let folder = folder.join(".").canonicalize().unwrap_or_else(|_| folder.into());
        Sources { folder, files: RefCell::default(), bytes_read: bytes_read.into() }
    }

    pub fn fetch(&self, uri: &str) -> Result<Source<'static>, String> {
        if let Ok(data) = DataUrl::process(uri) {
            let (bytes, _) = data.decode_to_vec().map_err(|_| "its embedded data is damaged")?;
            return Ok(Source::embedded(bytes));
        }
        // Some exporters write a file's name as it is, with Windows' separators, where a URI should be.
        let paths = [percent_decode_str(uri).decode_utf8_lossy(), uri.into()]
            .map(|it| self.folder.join(it.replace('\\', "/")));
        let path = paths.iter().find(|path| path.is_file());
        let path = path.ok_or_else(|| format!("there is no file {}", paths[0].display()))?;
        self.read(path).map_err(|why| format!("{} cannot be read ({why})", path.display()))
    }

    fn read(&self, path: &Path) -> std::io::Result<Source<'static>> {
        let path = path.canonicalize()?;
        if let Some(known) = self.files.borrow().get(&path) {
            return Ok(known.clone());
        }
        let total = self.bytes_read.get() + path.metadata()?.len();
        if total > MOST_BYTES {
            return Err(std::io::Error::other(format!("a scene's files may take {} MiB", MOST_BYTES >> 20)));
        }
        self.bytes_read.set(total);
        let outside = (!path.starts_with(&self.folder)).then(|| path.clone());
        let source = Source { outside, ..Source::embedded(std::fs::read(&path)?) };
        self.files.borrow_mut().insert(path, source.clone());
        Ok(source)
    }
}
