//! Makes a broadcast's files again, from history.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::thread;

use quayside_world::Tick;

use super::rewind::Shoot;
use super::{Breaks, Index, Outlet};
use crate::archive::{History, Stretch};

/// Of the ticks after `after`. If the outlet has a broadcast already, it is that one's ticks: files that are there are
/// compared, and those that are not are added. Gives the index of what history has, and whether it has left out a break.
pub fn remake(
    history: &History,
    outlet: &mut Outlet,
    topics: BTreeSet<String>,
    after: Tick,
    breaks: Breaks,
) -> anyhow::Result<(Index, bool)> {
    let blank = Index::new(history.last_stretch()?.header.world, topics, after);
    let there = outlet.index()?.unwrap_or_else(|| blank.clone());
    there.check_against(&blank)?;
    anyhow::ensure!(
        breaks == Breaks::LeftOut || there.writer.is_none(),
        quayside_host::misuse!("a cluster has broadcast there; give `--with-breaks` an empty place")
    );
    let through = there.shows.first().map_or(there.after, |show| show.after.min(there.after));
    let mut index = Index { through, shows: Vec::new(), folders: Vec::new(), ..there.clone() };
    let ((takes, taken), start) = (mpsc::sync_channel(Outlet::BATCH), index.clone());
    // A generation that has not broadcast there may never have been asked to, as after a restore.
    let is_later =
        |it: &&Stretch| there.writer.as_ref().is_some_and(|&(_, last)| it.header.generation > last);
    let ends = history.readable_stretches()?.0.iter().find(is_later).map(|it| it.start.0);
    let (mut has_ended, mut has_a_break) = (false, false);
    let filmed = thread::scope(|scope| {
        let (filming, taken) =
            (scope.spawn(move || Shoot::through_history(history, &start, breaks, &takes).map(drop)), taken);
        for take in &taken {
            let mut batch = Vec::from_iter([take].into_iter().chain(taken.try_iter()).take(Outlet::BATCH));
            batch.retain(|take| {
                has_a_break |= take.is_in_a_break;
                // It may have been switched on again for another place.
                has_ended |= take.is_in_a_break && take.last > there.after && there.writer.is_some();
                has_ended |= ends.is_some_and(|ends| take.last > ends);
                there.covers(take.last) && !has_ended
            });
            anyhow::ensure!(
                batch
                    .iter()
                    .all(|it| !there.lists(it.last) || there.clip_name(it.last) == there.name_for(it)),
                quayside_host::misuse!(
                    "another copy of this world has broadcast there; give this one an empty place"
                )
            );
            outlet.put(&index, &batch)?;
            batch.iter().for_each(|take| index.add(take));
        }
        anyhow::Ok(filming.join().expect("filming does not panic"))
    })?;
    // What came before a hole in history can be watched all the same.
    match outlet.index()? {
        Some(there) => outlet.put_index(&there.joined_with(&index))?,
        None => outlet.create_index(&index)?,
    }
    filmed.map(|()| (index, has_a_break && breaks == Breaks::LeftOut))
}
