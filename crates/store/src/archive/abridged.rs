//! Keeps a long list of bans, and the record of calls, from being stored again with every checkpoint.
//!
//! Most checkpoints leave out the bans and calls that are older than the last two whole ones. So either of those makes up
//! for what is missing, and so do the segments. What is left out depends only on the register, so every archive writes the
//! same file.

use std::borrow::Cow;

use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, STORED_WHILE_IDLE};
use quayside_log::stored::REGISTER;
use quayside_log::{LeftOut, Residents};
use quayside_wire::Schedule;
use quayside_world::{Digest, StateSum, Tick};

use super::stored::{Header, Kind};
use super::{History, HistoryError, unless_lost};

/// The register is whole in the checkpoints of the multiples of this: every five minutes.
const WHOLE_EVERY: u64 = 30 * HISTORY_CHECKPOINT_EVERY;
/// Fewer bans and calls than this are repeated, as a checkpoint that needs no other file is worth some kilobytes.
const WORTH_LEAVING_OUT: usize = 256;

type Register = (Residents, Schedule);

const _: () = assert!(STORED_WHILE_IDLE.is_multiple_of(WHOLE_EVERY), "an idle venue's would not be whole");

/// The encoded register of `tick`, as it is stored.
pub(crate) fn abridge(tick: Tick, register: &[u8]) -> Cow<'_, [u8]> {
    let read = (!tick.0.is_multiple_of(WHOLE_EVERY)).then(|| REGISTER.read(register).ok()).flatten();
    let through = Tick(tick.0 / WHOLE_EVERY * WHOLE_EVERY) - WHOLE_EVERY;
    read.and_then(|(residents, schedule)| Some(REGISTER.write(&(leave_out(residents, through)?, schedule))))
        .map_or(register.into(), Cow::from)
}

/// None if that would gain little, or if the calls do not reach back to `through`, so that an unban might be missed.
fn leave_out(mut residents: Residents, through: Tick) -> Option<Residents> {
    let (fingerprint, bans) = (fingerprint(&residents), residents.banned.len());
    let calls = residents.calls.iter().take_while(|call| call.tick <= through).count();
    let last_call = residents.calls.get(calls.checked_sub(1)?)?.tick;
    residents.calls.drain(..calls);
    residents.banned.retain(|_, call| call.tick > last_call);
    residents.left_out = Some(LeftOut { through: last_call, calls: calls as u32, fingerprint });
    (calls + bans - residents.banned.len() >= WORTH_LEAVING_OUT).then_some(residents)
}

/// Puts back what was left out, from a whole register of any tick in between. None unless it comes out as it was.
fn fill_in(residents: Residents, earlier: Residents) -> Option<Residents> {
    let expected = residents.left_out?.fingerprint;
    Some(put_back(residents, earlier)).filter(|it| fingerprint(it) == expected)
}

/// The same, as far as `earlier` has it. If that is from before [`LeftOut::through`], the calls in between are missed.
pub(crate) fn put_back(mut residents: Residents, earlier: Residents) -> Residents {
    let Some(LeftOut { through, calls, .. }) = residents.left_out.take() else { return residents };
    let mut banned = earlier.banned;
    for call in residents.calls.iter().filter(|call| call.refused.is_none()) {
        if let Action::Unban { player } = call.action {
            banned.remove(&player);
        }
    }
    banned.append(&mut residents.banned);
    residents.banned = banned;
    let older = earlier.calls.into_iter().rev().skip_while(|call| call.tick > through);
    older.take(calls as usize).for_each(|call| residents.calls.push_front(call));
    residents
}

/// It covers no encoding, which a later format may change.
fn fingerprint(residents: &Residents) -> Digest {
    let bans = residents.banned.iter().map(|(player, call)| (call.tick, StateSum(player.0)));
    let calls = residents.calls.iter().map(|call| (call.tick, StateSum::default()));
    bans.chain(calls).fold(Digest::default(), |digest, (tick, word)| digest.then(tick, word))
}

impl History {
    /// The whole register of a checkpoint. None if that is lost or damaged, or all of those that it could be completed from.
    pub fn register(&self, tick: Tick) -> Result<Option<(Header, Residents, Schedule)>, HistoryError> {
        let Some((header, (mut residents, schedule))) = self.stored_register(tick)? else { return Ok(None) };
        if residents.left_out.is_none() {
            return Ok(Some((header, residents, schedule)));
        }
        // A fault or an idle spell can leave both whole ones out of the store. The abridged ones then lead further back.
        // A young generation has only one of its own, so those of the one before are tried too.
        let mut abridged = Vec::new();
        let mut ticks = self.checkpoints()?.into_iter().rev().map(|it| it.0).filter(|&it| it < tick);
        while let Some(LeftOut { through, .. }) = residents.left_out {
            let Some(tick) = ticks.next().filter(|&it| it >= through) else { return Ok(None) };
            if let Some((theirs, (earlier, _))) = self.stored_register(tick)?
                && theirs.world == header.world
                && earlier.left_out.is_none_or(|it| it.through < through)
            {
                abridged.push(std::mem::replace(&mut residents, earlier));
            }
        }
        let whole = abridged.into_iter().try_rfold(residents, |earlier, later| fill_in(later, earlier));
        Ok(whole.map(|residents| (header, residents, schedule)))
    }

    /// Whether a checkpoint needs an earlier one, so that history must not be cut there.
    pub fn is_abridged(&self, tick: Tick) -> Result<bool, HistoryError> {
        Ok(self.stored_register(tick)?.is_some_and(|(_, (residents, _))| residents.left_out.is_some()))
    }

    pub(crate) fn stored_register(&self, tick: Tick) -> Result<Option<(Header, Register)>, HistoryError> {
        unless_lost(self.read(Kind::Checkpoint, tick, |file| Ok((file.header.clone(), file.register()?))))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use quayside_cluster::protocol::calls::{CallId, CallRecord};
    use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
    use quayside_cluster::protocol::tick_events::TickEvents;
    use quayside_wire::{PlayerId, Time};
    use quayside_world::{RULES_VERSION, Venue};

    use super::*;
    use crate::archive::StoredFile;

    /// A thousand are banned at the start. Then, for twenty minutes, bans and unbans come with every checkpoint. Those of the
    /// `unstored` ticks do not reach the store. Gives the true registers.
    fn show(history: &History, unstored: &[u64]) -> BTreeMap<Tick, Residents> {
        let header = Header { rules: RULES_VERSION, ..Header::default() };
        let (mut residents, mut random) = (Residents::default(), fastrand::Rng::with_seed(7));
        let mut registers = BTreeMap::new();
        for tick in (1..=120).map(|nth| Tick(nth * HISTORY_CHECKPOINT_EVERY)) {
            let call = |nth| {
                let (player, reason) = (PlayerId(random.u64(..1500)), random.u128(..).to_string());
                let ban = Action::Ban { player, reason, message: String::new() };
                let action = if nth % 4 == 0 { Action::Unban { player } } else { ban };
                let (by, body, name, cue, refused, login) = Default::default();
                CallRecord { id: CallId(random.u64(..)), tick, by, action, body, name, cue, refused, login }
            };
            let calls = (0..if registers.is_empty() { 3000 } else { 3 }).map(call).collect();
            residents.follow(&TickEvents { tick, calls, ..TickEvents::default() });
            registers.insert(tick, residents.clone());
            if !unstored.contains(&tick.0) {
                let register = REGISTER.write(&(residents.clone(), Schedule { tick, starts: Time(1) }));
                let checkpoint = Checkpoint { tick, ..Checkpoint::opening(Venue::plaza()) }.into();
                let full = FullCheckpoint { checkpoint, lots: Vec::new() };
                history.put(&[StoredFile::checkpoint(&header, &full, &abridge(tick, &register))]).unwrap();
            }
        }
        registers
    }

    #[test]
    fn every_register_comes_back_whole_though_whole_ones_are_missing_and_old_bans_are_not_repeated() {
        for unstored in [&[][..], &[27_000], &[18_000, 27_000]] {
            let folder = tempfile::tempdir().unwrap();
            let history = History::in_folder(folder.path()).unwrap();
            let registers = show(&history, unstored);
            let sizes = BTreeMap::from_iter(history.checkpoints().unwrap());
            for (&tick, _) in sizes.iter().rev().step_by(7) {
                assert_eq!(history.register(tick).unwrap().unwrap().1, registers[&tick], "{tick}");
            }
            assert!(
                history.is_abridged(Tick(35_700)).unwrap() && !history.is_abridged(Tick(36_000)).unwrap()
            );
            assert!(sizes[&Tick(35_700)] * 10 < sizes[&Tick(36_000)], "{sizes:?}");
        }
    }

    #[test]
    fn a_register_that_cannot_be_completed_is_not_passed_off_as_whole() {
        let folder = tempfile::tempdir().unwrap();
        let history = History::in_folder(folder.path()).unwrap();
        let registers = show(&history, &Vec::from_iter((0..=27_000).step_by(300)));
        assert_eq!(history.register(Tick(35_700)).unwrap(), None);

        let abridged = leave_out(registers[&Tick(35_700)].clone(), Tick(18_000)).unwrap();
        assert_eq!(fill_in(abridged, registers[&Tick(9_000)].clone()), None);
    }
}
