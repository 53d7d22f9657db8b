//! Shuts out a part's old certificates.
//!
//! Each certificate of a part has an *edition*, and those before the part's latest are refused. So unlike a list of revoked
//! certificates, this needs no copy of the old ones. The latest editions are lines of text in `authority.pem`, which every part has
//! already, and whose other readers pass over them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_transport::pem;
use rustls::pki_types::CertificateDer;

use super::{AUTHORITY, read_text};
use crate::files::Files;
use crate::misuse;

/// It begins a line of the file, and the organisational unit of a certificate.
pub(super) const WORD: &str = "Edition ";
const READ_EVERY: Duration = Duration::from_secs(2);

/// Of the parts that are beyond their first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Editions(BTreeMap<Address, u32>);

impl Editions {
    pub fn read(folder: &Path) -> anyhow::Result<Editions> {
        let (path, mut editions) = (folder.join(AUTHORITY), Editions::default());
        let text = read_text(&path).with_context(|| misuse!("cannot read {}", path.display()))?;
        for rest in text.lines().filter_map(|line| line.trim().strip_prefix(WORD)) {
            let read = rest
                .split_once(" of ")
                .and_then(|(edition, part)| part.parse().ok().zip(edition.parse().ok()));
            let (part, edition) = read.with_context(|| {
                misuse!(
                    "{} has the line `{WORD}{rest}`; write one such as `{WORD}2 of gate-0`",
                    path.display()
                )
            })?;
            editions.raise(part, edition);
        }
        Ok(editions)
    }

    pub(super) fn write(&self, folder: &Path) -> anyhow::Result<()> {
        if *self == Editions::read(folder)? {
            return Ok(());
        }
        let path = folder.join(AUTHORITY);
        let (old, permissions) = (read_text(&path)?, path.metadata()?.permissions());
        let kept = old.lines().filter(|line| !line.trim().starts_with(WORD)).map(|line| format!("{line}\n"));
        let text =
            String::from_iter(kept.chain(self.0.iter().map(|(part, it)| format!("{WORD}{it} of {part}\n"))));
        let written = Files::real()
            .replace(&path, text.as_bytes())
            .and_then(|()| fs::set_permissions(&path, permissions));
        written.with_context(|| misuse!("cannot write {}", path.display()))
    }

    /// Fails if the keys that are `offered` have the same authority as a machine's `own`, and would let in one that is shut out.
    pub fn check_keeps_out(own: &Path, offered: &Path) -> anyhow::Result<()> {
        let authorities = |folder: &Path| pem::certificates(&read_text(&folder.join(AUTHORITY)).ok()?).ok();
        let Some((ours, theirs)) = authorities(own).zip(authorities(offered)) else { return Ok(()) };
        let (latest, offered) = (Editions::read(own)?, Editions::read(offered)?);
        match latest.0.iter().find(|&(&part, &edition)| offered.of(part) < edition) {
            Some((part, _)) if ours.iter().any(|it| theirs.contains(it)) => Err(misuse!(
                "your keys are from before those of {part} were replaced, and would let the old ones in again; use the keys \
                 with which that was done"
            )
            .into()),
            _ => Ok(()),
        }
    }

    /// Gives them again whenever the file has a later one. An older file that is put back lets nobody in again.
    pub fn watch(folder: PathBuf) -> io::Result<Receiver<Editions>> {
        let (tell, news) = mpsc::channel();
        let watch = move || {
            let (mut known, mut was_read) = (Editions::default(), true);
            loop {
                let (read, before) = (Editions::read(&folder), known.clone());
                if let (true, Err(error)) = (std::mem::replace(&mut was_read, read.is_ok()), &read) {
                    tracing::warn!("no more certificates can be shut out: {error:#}");
                }
                read.into_iter().flat_map(|it| it.0).for_each(|(part, edition)| known.raise(part, edition));
                if known != before && tell.send(known.clone()).is_err() {
                    return;
                }
                thread::sleep(READ_EVERY);
            }
        };
        thread::Builder::new().name("editions".into()).spawn(watch).map(|_| news)
    }

    pub fn of(&self, part: Address) -> u32 {
        self.0.get(&part).copied().unwrap_or(1)
    }

    pub fn by_name(&self) -> BTreeMap<String, u32> {
        self.0.iter().map(|(part, &edition)| (part.to_string(), edition)).collect()
    }

    pub(super) fn raise(&mut self, part: Address, edition: u32) {
        if edition > self.of(part) {
            self.0.insert(part, edition);
        }
    }

    /// `chain` is what a peer has shown as this part's.
    pub fn shut_out(&self, part: Address, chain: Option<&[CertificateDer]>) -> bool {
        self.0
            .get(&part)
            .is_some_and(|&latest| chain.and_then(<[_]>::first).is_none_or(|it| edition_of(it) < latest))
    }
}

pub(super) fn edition_of(certificate: &CertificateDer) -> u32 {
    let stated = || {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        parsed.subject().iter_organizational_unit().next()?.as_str().ok()?.strip_prefix(WORD)?.parse().ok()
    };
    stated().unwrap_or(1)
}
