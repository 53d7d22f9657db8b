//! What must be so of the history before a switch. Each check waits for it, and so fails no cluster that is only slow.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_host::Config;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::keys::access::viewer_token;
use quayside_server::ask::Monitors;
use quayside_world::Tick;
use serde::Deserialize;
use serde_json::Value;

use super::PATIENCE;
use super::watching::{Directors, until};

/// An archive knows what it lacks only once the others have said what they have, as they do every 2 s.
const HEARS_OTHERS_WITHIN: Duration = Duration::from_secs(6);

/// A switch takes what the store lacks out of the replicated log, and leaves it in the archives' outboxes, which nobody
/// rebuilds. So the store must be seen to take every tick that is final now.
pub fn await_stored(old: &Config, token: &str) -> anyhow::Result<()> {
    let directors = Directors::of(old, token)?;
    see_stored(PATIENCE, |field| directors.tell(field))
}

/// `patience` is for each upload, so that a store which is catching up is waited for.
fn see_stored(patience: Duration, mut tell: impl FnMut(&str) -> Option<Tick>) -> anyhow::Result<()> {
    let last =
        until(patience, || tell("tick")).context("no director tells of a tick; see `quayside status`")?;
    let mut stored = None;
    while stored < Some(last) {
        stored = until(patience, || tell("archived_tick").filter(|&tick| Some(tick) > stored));
        ensure!(
            stored.is_some(),
            "history does not reach the store, which lacks tick {last}; mend what `quayside status` names first"
        );
    }
    Ok(())
}

/// Where each archive keeps a copy, those that `leave` take theirs out of the cluster. They must not be the last with any file.
pub fn await_whole_copies(old: &Config, token: &str, leave: &[Address]) -> anyhow::Result<()> {
    if leave.is_empty() || Sharing::of(old, &StorePlace::of(old)?) != Sharing::Scattered {
        return Ok(());
    }
    let (monitors, token) = (Monitors::new(old)?, viewer_token(token));
    let status_of = |archive| {
        let status = monitors.ask(archive, &token, "GET /status");
        let status = status.with_context(|| format!("{archive} does not tell of its copy of the history"))?;
        anyhow::Ok(serde_json::from_slice::<Value>(&status)?)
    };
    see_hold(HEARS_OTHERS_WITHIN, PATIENCE, || {
        (old.layout.archives()).try_for_each(|it| check_copy(it, &status_of(it)?, leave.contains(&it)))
    })?;
    // Once is enough. It ceases for a moment whenever a new segment is on its way.
    let mut stay = old.layout.archives().filter(|it| !leave.contains(it));
    stay.try_for_each(|it| see_hold(Duration::ZERO, PATIENCE, || check_covers(it, &status_of(it)?, leave)))
}

/// An archive that hears no other knows of nothing that it lacks.
fn check_covers(archive: Address, status: &Value, leave: &[Address]) -> anyhow::Result<()> {
    let covered = Vec::<ArchiveId>::deserialize(&status["copy_covers"]).with_context(|| {
        format!("{archive} does not tell whether its copy is whole; change the program first")
    })?;
    match leave.iter().find(|&&it| !covered.iter().any(|&id| it == Address::Archive(id))) {
        Some(other) => bail!(
            "{other} may have history that the copy at {archive} lacks; see that they reach each other, and mend what \
             `quayside status` names"
        ),
        None => Ok(()),
    }
}

/// The status may be another build's. A copy that is left may be behind, as a full disk is a reason to move.
fn check_copy(archive: Address, status: &Value, leaves: bool) -> anyhow::Result<()> {
    ensure!(
        status["out_of_touch"] != true,
        "{archive} is cut off, so the copies of the history cannot be compared"
    );
    ensure!(
        leaves || status["copy_lacks"] == 0,
        "the copy of the history at {archive} lacks {} files; move no other archive until `quayside status` is well",
        status["copy_lacks"]
    );
    Ok(())
}

/// Waits until `check` has not failed for `period`. Gives its last failure if that does not come.
fn see_hold(
    period: Duration,
    patience: Duration,
    mut check: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (began, mut since) = (Instant::now(), None);
    let outcome = until(Duration::MAX, || match check() {
        Ok(()) => (since.get_or_insert_with(Instant::now).elapsed() >= period).then_some(Ok(())),
        Err(error) => {
            since = None;
            (began.elapsed() >= patience).then_some(Err(error))
        }
    });
    outcome.expect("only an outcome ends that wait")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_store_is_waited_for_until_it_has_the_tick_that_was_final() {
        let mut told = [Some(200), Some(60), None, Some(120), Some(60), Some(180), Some(240)].into_iter();
        see_stored(PATIENCE, |_| told.next().unwrap().map(Tick)).unwrap();
        assert_eq!(told.next(), None);
        let stuck = |field: &str| Some(Tick(if field == "tick" { 200 } else { 180 }));
        assert!(see_stored(Duration::ZERO, stuck).unwrap_err().to_string().contains("lacks tick 200"));
    }

    #[test]
    fn a_copy_that_knows_of_nothing_that_it_lacks_is_not_whole_for_that() {
        let [stays, leaves] = ["archive-1", "archive-2"].map(|it| it.parse().unwrap());
        let check =
            |covers| check_covers(stays, &json!({ "copy_lacks": 0, "copy_covers": covers }), &[leaves]);
        assert!(check(json!([0])).unwrap_err().to_string().contains("archive-2 may have history"));
        assert!(check(json!([])).is_err() && check(json!(null)).is_err() && check(json!([0, 2])).is_ok());
    }

    #[test]
    fn a_copy_that_stays_must_be_whole_and_is_waited_for() {
        let archive = "archive-1".parse().unwrap();
        let check = |lacks: u64, leaves| check_copy(archive, &json!({ "copy_lacks": lacks }), leaves);
        let refusal = see_hold(Duration::ZERO, Duration::ZERO, || check(7, false)).unwrap_err();
        assert!(refusal.to_string().contains("archive-1 lacks 7 files") && check(7, true).is_ok());
        assert!(check_copy(archive, &json!({ "copy_lacks": 0, "out_of_touch": true }), true).is_err());
        let mut lacks = [7, 3, 0].into_iter();
        see_hold(Duration::ZERO, PATIENCE, || check(lacks.next().unwrap(), false)).unwrap();
        assert_eq!(lacks.next(), None);
    }
}
