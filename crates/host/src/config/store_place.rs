//! Where an object store is.

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Component, Path, PathBuf};

use crate::files::Space;
use crate::{Config, Misuse, misuse};

/// As many as the kernel follows.
const MOST_LINKS: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StorePlace {
    Folder(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl StorePlace {
    /// That of a folder's disk, if it tells.
    pub fn space(&self) -> Option<Space> {
        if let StorePlace::Folder(folder) = self { Space::at(folder) } else { None }
    }

    /// A folder that is not given from the root is taken to be in `base`.
    pub fn parse(address: &str, base: &Path) -> Result<StorePlace, Misuse> {
        let in_s3 = address.strip_prefix("s3://").map(|rest| rest.split_once('/').unwrap_or((rest, "")));
        let is_name = |name: &str| {
            !name.is_empty()
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+-._".contains(&byte))
        };
        let has_scheme = address.split_once(':').is_some_and(|(scheme, _)| is_name(scheme));
        match in_s3 {
            Some((bucket, prefix)) if is_name(bucket) && !prefix.contains(['?', '#']) => {
                Ok(StorePlace::S3 { bucket: bucket.into(), prefix: prefix.into() })
            }
            _ if has_scheme || address.contains("://") || address.trim().is_empty() => Err(misuse!(
                "`{address}` is no store that this program knows; write s3://bucket/prefix or the path of a \
                 folder, with ./ in front if its name has a colon"
            )),
            _ => Ok(StorePlace::Folder(base.join(address))),
        }
    }

    pub fn of(config: &Config) -> Result<StorePlace, Misuse> {
        StorePlace::parse(&config.store, &config.beside(""))
    }

    /// The way from `folder` to this store, if it lies in there and so is copied with it.
    pub fn within(&self, folder: &Path) -> Option<PathBuf> {
        let StorePlace::Folder(store) = self else { return None };
        let real = |path: &Path| Path::new(".").join(path).canonicalize().ok();
        let store = real(store).or_else(|| Some(real(store.parent()?)?.join(store.file_name()?)))?;
        store.strip_prefix(real(folder)?).ok().map(Path::to_owned)
    }

    /// Whether it lies in `folder`, or will once it is made. The way is followed only until it leads elsewhere, so a share
    /// that does not answer holds nobody up.
    pub fn stays_in(&self, folder: &Path) -> bool {
        let StorePlace::Folder(store) = self else { return false };
        let (named, store) = (Path::new(".").join(folder), Path::new(".").join(store));
        let real = named.canonicalize().or_else(|_| std::path::absolute(&named));
        let (Ok(real), Ok(working)) = (real, std::env::current_dir()) else { return false };
        let (mut reached, mut way) = match store.strip_prefix(&named) {
            Ok(way) => (real.clone(), way.to_owned()),
            Err(_) => (working, store),
        };
        let mut links = 0;
        while let Some(step) = way.components().next() {
            let mut rest = PathBuf::from_iter(way.components().skip(1));
            match step {
                Component::CurDir => {}
                Component::ParentDir => _ = reached.pop(),
                Component::Normal(_) if !reached.starts_with(&real) && !real.starts_with(&reached) => {
                    return false;
                }
                _ => match reached.join(step).read_link() {
                    Ok(_) if links == MOST_LINKS => return false,
                    Ok(target) => (links, rest) = (links + 1, target.join(rest)),
                    Err(_) => reached.push(step),
                },
            }
            way = rest;
        }
        reached.starts_with(real)
    }
}

impl fmt::Display for StorePlace {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            StorePlace::Folder(folder) => folder.display().fmt(f),
            StorePlace::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

/// How a store relates to the cluster's own folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// It is elsewhere, so a copy of the cluster would reach it too.
    Shared,
    /// It is beside the cluster's file, and a copy of the cluster has its own copy of it.
    Private,
    /// The same on several computers, so that each archive keeps a whole copy of its own.
    Scattered,
}

impl Sharing {
    pub fn of(config: &Config, store: &StorePlace) -> Sharing {
        let hosts =
            BTreeSet::from_iter(config.layout.archives().map(|archive| config.parts[&archive].host()));
        match Path::new(&config.store).is_relative() && store.stays_in(&config.beside("")) {
            false => Sharing::Shared,
            true if hosts.len() == 1 => Sharing::Private,
            true => Sharing::Scattered,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_is_not_understood_is_never_taken_for_a_folder() {
        let parse = |address| StorePlace::parse(address, Path::new("show"));
        for address in
            ["gs://bucket/show", "S3://bucket", "s3:/bucket", "s3://", "s3:///show", "host:show", ""]
        {
            assert!(parse(address).is_err(), "{address}");
        }
        assert_eq!(parse("./a:b").unwrap(), StorePlace::Folder("show/./a:b".into()));
        assert_eq!(parse("/mnt/show").unwrap(), StorePlace::Folder("/mnt/show".into()));
        assert_eq!(parse("s3://b/x/y").unwrap(), StorePlace::S3 { bucket: "b".into(), prefix: "x/y".into() });
    }
}
