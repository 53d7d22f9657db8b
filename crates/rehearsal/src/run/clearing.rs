//! Making a folder ready for a rehearsal, without harm to anything that is not a rehearsal's.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use quayside_host::misuse;

use crate::manifest::RunFolder;

/// Removes what an earlier rehearsal left, and puts a copy of the script there.
pub fn make_ready(folder: &RunFolder, script: &[u8]) -> anyhow::Result<()> {
    let home = folder.home();
    // A manifest is no mark, as `check` writes one for a real cluster too.
    if folder.sabotage().exists() {
        let reports = ["report.json", "report.html"].map(|name| folder.0.join(name));
        let traces = [folder.manifest_file(), home.logs(), folder.sabotage(), home.changes()];
        let old_disks = (1..).map(|nth| folder.0.join(format!("parts.generation-{nth}")));
        let traces = Vec::from_iter(old_disks.take_while(|it| it.exists()).chain(traces));
        for path in world(folder).iter().chain(&reports).chain(&traces) {
            remove(path).with_context(|| format!("cannot clear {}", path.display()))?;
        }
    } else if let Some(path) = anothers(folder, script) {
        bail!(misuse!(
            "{} is no rehearsal's, and would be replaced; give --out another folder",
            path.display()
        ));
    }
    // This first, as it marks the folder for a rehearsal's.
    fs::create_dir_all(folder.sabotage())?;
    fs::create_dir_all(home.logs())?;
    Ok(fs::write(folder.scenario_file(), script)?)
}

/// Where a rehearsal keeps its world and its record.
fn world(folder: &RunFolder) -> [PathBuf; 8] {
    let (home, beside) = (folder.home(), |name| folder.0.join(name));
    [
        home.config(),
        home.disks(),
        beside("keys"),
        beside("history"),
        beside("broadcast"),
        folder.events(),
        folder.bots(),
        folder.machines(),
    ]
}

/// Something that this rehearsal would write over, or the next would remove.
fn anothers(folder: &RunFolder, script: &[u8]) -> Option<PathBuf> {
    let is_used =
        |path: &PathBuf| path.is_file() || fs::read_dir(path).is_ok_and(|mut it| it.next().is_some());
    let scenario = Some(folder.scenario_file()).filter(|path| fs::read(path).is_ok_and(|old| old != script));
    world(folder).into_iter().find(is_used).or(scenario)
}

fn remove(path: &Path) -> std::io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(_) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(folder: &Path, name: &str) {
        fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
        fs::write(folder.join(name), "script").unwrap();
    }

    #[test]
    fn an_earlier_rehearsal_is_replaced_and_what_lies_beside_it_stays() {
        let folder = tempfile::tempdir().unwrap();
        let (path, run) = (folder.path(), RunFolder::new(folder.path()));
        write(path, "scenario.toml");
        make_ready(&run, b"script").unwrap();
        ["cluster.toml", "keys/authority.key", "notes.txt"].iter().for_each(|name| write(path, name));
        make_ready(&run, b"another").unwrap();
        assert!(!path.join("keys").exists() && path.join("notes.txt").exists());
    }

    #[test]
    fn an_earlier_rehearsals_broadcast_goes_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let [ours, theirs] = ["ours", "theirs"].map(|name| RunFolder::new(&folder.path().join(name)));
        make_ready(&ours, b"script").unwrap();
        for (run, is_cleared) in [(ours, true), (theirs, false)] {
            write(&run.0, "broadcast/index.json");
            assert_eq!(make_ready(&run, b"script").is_ok(), is_cleared);
            assert_eq!(run.0.join("broadcast").exists(), !is_cleared);
        }
    }

    #[test]
    fn a_world_or_keys_that_are_no_rehearsals_are_never_touched() {
        let operators = [
            &["cluster.toml", "scenario.toml"][..],
            &["keys/mine"],
            &["parts/control-0/owner"],
            &["keys/mine", "manifest.json"],
        ];
        for names in operators {
            let folder = tempfile::tempdir().unwrap();
            names.iter().for_each(|name| write(folder.path(), name));
            for _ in 0..2 {
                assert!(make_ready(&RunFolder::new(folder.path()), b"script").is_err());
            }
            assert!(names.iter().all(|name| folder.path().join(name).exists()));
        }
    }
}
