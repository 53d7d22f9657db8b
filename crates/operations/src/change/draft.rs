//! The operator's own file and keys, as they are to be after a change. They are synced before any machine hears of it, so
//! that a new authority's key outlives a command that is killed.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use quayside_host::files::{Files, adopt, behind_links, unused};
use quayside_host::home::Home;
use quayside_host::{Config, keys, misuse};

use super::orders::Change;
use super::programs::sha256;
use super::staging::{Staging, adopt_keys, is_a_members, unless_absent};

/// The SHA-256 of each file that the draft is to replace, as it was when the draft was written, by its name in the draft.
const ORIGINALS: &str = "originals.json";
/// It is there once the operator's files have been brought up to date. They may have been edited since.
const ADOPTED: &str = "adopted";

pub struct Draft(Staging);

/// What is in [`ORIGINALS`].
#[derive(PartialEq)]
pub struct Originals(BTreeMap<PathBuf, String>);

impl Originals {
    pub fn of(config: &Config) -> io::Result<Originals> {
        let hashed = |(name, file): (PathBuf, PathBuf)| Ok((name, sha256(&file)?));
        replaced(&config.path, &config.keys_folder())?
            .into_iter()
            .map(hashed)
            .collect::<io::Result<_>>()
            .map(Originals)
    }
}

/// Whether a `change` was begun from this file, and has not ended or was killed.
pub fn has_unfinished_draft(config: &Path) -> bool {
    let draft = Draft::beside(config);
    draft.change().is_some() && !draft.path(ADOPTED).exists()
}

/// For a command on a stopped cluster, whose machines cannot be asked. With `up` the supervisor has settled the draft.
pub fn check_has_no_draft(config: &Config) -> anyhow::Result<()> {
    anyhow::ensure!(
        config.is_on_one_computer() || !has_unfinished_draft(&config.path),
        misuse!(
            "a `change` was cut short, so {file} and its keys may be out of date. While the cluster runs, `quayside keys` \
             settles that. Otherwise see whether the machines' file is {draft}/cluster.toml, and if so copy that and \
             {draft}/keys/* over yours. Then remove {draft}, and run this again",
            file = config.path.display(),
            draft = Draft::beside(&config.path).0.0.0.display()
        )
    );
    Ok(())
}

impl Draft {
    pub fn beside(config: &Path) -> Draft {
        Draft(Staging(Home(Home(config.with_file_name("")).changes().join("draft"))))
    }

    pub fn keys(&self) -> PathBuf {
        self.0.keys()
    }

    fn label(&self) -> PathBuf {
        self.path("change.json")
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.0.0.join(name)
    }

    pub fn change(&self) -> Option<Change> {
        serde_json::from_slice(&fs::read(self.label()).ok()?).ok()
    }

    /// `text` is that of the file, and `surveyed` is what the change was planned from.
    pub fn write(
        &self,
        change: &Change,
        config: &Config,
        text: &str,
        surveyed: &Originals,
        new_authority: bool,
    ) -> anyhow::Result<()> {
        anyhow::ensure!(
            Originals::of(config)? == *surveyed,
            misuse!("the file or the keys have been edited since this change was planned; run it again")
        );
        self.discard()?;
        Files::real().create_dir(&self.0.0.0.with_file_name(""))?;
        Files::real().create_private_dir(&self.0.0.0)?;
        Files::real().create_private_dir(&self.keys())?;
        for (name, file) in replaced(&config.path, &config.keys_folder())? {
            if name.starts_with("keys") && !new_authority {
                adopt(&file, &self.path(name))?;
            }
        }
        Files::real().write_from(&self.path(ORIGINALS), 0, &serde_json::to_vec(&surveyed.0)?)?;
        keys::make_certificates(config, &self.keys(), &[])?;
        Files::real().write_from(&self.0.0.config(), 0, text.as_bytes())?;
        self.0.sync()?;
        Ok(Files::real().replace(&self.label(), &serde_json::to_vec(change)?)?)
    }

    /// Does nothing if that has been done. A file that was edited after the draft was written is kept under another name,
    /// which this gives.
    pub fn adopt(&self, config: &Path, keys: &Path) -> io::Result<Vec<PathBuf>> {
        if self.path(ADOPTED).try_exists()? {
            return Ok(Vec::new());
        }
        let originals: BTreeMap<PathBuf, String> = serde_json::from_slice(&fs::read(self.path(ORIGINALS))?)?;
        let mut kept = Vec::new();
        for (name, file) in replaced(config, keys)? {
            // With `up`, the command and the supervisor both do this, and the other may have removed it.
            let Ok(hash) = sha256(&file) else { continue };
            if originals.get(&name) != Some(&hash) && sha256(&self.path(name)).ok() != Some(hash) {
                let aside = unused(file.with_added_extension("edited"));
                adopt(&file, &aside)?;
                tracing::warn!(
                    "{} was edited during a change, and is kept as {}",
                    file.display(),
                    aside.display()
                );
                kept.push(aside);
            }
        }
        adopt_keys(&self.keys(), keys)?;
        adopt(&self.0.0.config(), &behind_links(config))?;
        unless_absent(Files::real().replace(&self.path(ADOPTED), &[])).map(|()| kept)
    }

    pub fn discard(&self) -> io::Result<()> {
        unless_absent(Files::real().remove(&self.label()))?;
        self.0.discard()
    }
}

/// The operator's files that a draft replaces, each after its name in the draft.
fn replaced(config: &Path, keys: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    let is_inner = |key: &PathBuf| {
        is_a_members(key) || [keys::AUTHORITY, keys::AUTHORITY_KEY].iter().any(|it| key.ends_with(it))
    };
    let named = |key: PathBuf| (Path::new("keys").join(key.file_name().expect("it was listed")), key);
    let keys = Files::real().list(keys)?.into_iter().filter(is_inner).map(named);
    Ok(keys.chain([("cluster.toml".into(), config.into())]).collect())
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};

    use super::*;

    /// For two shards in place of one.
    fn drafted(folder: &Path) -> (Config, Draft) {
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let mut config = Config::new(folder.join("show.toml"), size.layout());
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        config.save().and_then(|()| keys::make_missing(&config)).unwrap();
        let (mut new, draft) = (config.clone(), Draft::beside(&config.path));
        new.lay_out_anew(Some(2), None).unwrap();
        let (what, program, voters, longest_stop, epoch) = Default::default();
        let change = Change { id: 1, what, switches: true, program, voters, longest_stop, epoch };
        draft
            .write(&change, &new, &toml::to_string(&new).unwrap(), &Originals::of(&new).unwrap(), false)
            .unwrap();
        (config, draft)
    }

    /// Gives the file and the key as they then are.
    fn edit(config: &Config) -> [Vec<u8>; 2] {
        let config = Config { capacity: Some(50), ..Config::load(&config.path).unwrap() };
        config.save().and_then(|()| keys::replace(&config, &["gate-0".parse().unwrap()])).unwrap();
        read(&config, "")
    }

    fn read(config: &Config, ending: &str) -> [Vec<u8>; 2] {
        ["show.toml", "keys/gate-0.pem"].map(|it| fs::read(config.beside(format!("{it}{ending}"))).unwrap())
    }

    #[test]
    fn what_is_edited_after_a_draft_has_been_taken_up_stays() {
        let top = tempfile::tempdir().unwrap();
        let (config, draft) = drafted(top.path());
        assert!(has_unfinished_draft(&config.path));
        assert_eq!(draft.adopt(&config.path, &config.keys_folder()).unwrap().len(), 0);
        let edited = edit(&config);
        assert_eq!(draft.adopt(&config.path, &config.keys_folder()).unwrap().len(), 0);
        assert!(read(&config, "") == edited && !has_unfinished_draft(&config.path));
    }

    #[test]
    fn an_edit_after_the_plan_was_made_calls_the_change_off() {
        let top = tempfile::tempdir().unwrap();
        let (config, draft) = drafted(top.path());
        let (change, surveyed) = (draft.change().unwrap(), Originals::of(&config).unwrap());
        draft.discard().unwrap();
        let edited = edit(&config);
        let refusal = draft.write(&change, &config, "", &surveyed, false).unwrap_err();
        assert!(refusal.to_string().contains("edited since"), "{refusal}");
        assert!(read(&config, "") == edited && draft.change().is_none());
    }

    #[test]
    fn what_is_edited_before_that_is_kept_beside_it_and_named() {
        let top = tempfile::tempdir().unwrap();
        let (config, draft) = drafted(top.path());
        let edited = edit(&config);
        let mut kept = draft.adopt(&config.path, &config.keys_folder()).unwrap();
        kept.sort();
        let names = ["keys/authority.pem.edited", "keys/gate-0.pem.edited", "show.toml.edited"];
        assert_eq!(kept, names.map(|it| config.beside(it)));
        assert!(read(&config, ".edited") == edited);
        assert_eq!(Config::load(&config.path).unwrap().layout.shards, 2);
    }
}
