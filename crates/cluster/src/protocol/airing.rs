//! Whether the broadcast is on, as the log has it. See `journal/a-broadcast-of-files.md`.
//!
//! The operator says so in each archive's file, and those differ for a while: in a rolling restart, or if one is down. So the
//! log keeps what each archive last said, and goes by most of them. One that comes back with an old file changes nothing.

use std::collections::BTreeMap;

use quayside_world::Tick;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::protocol::address::ArchiveId;

/// Stands for a broadcast's `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Channel(u64);

impl Channel {
    pub fn of(to: &str) -> Channel {
        Channel(u64::from_be_bytes(*Sha256::digest(to).first_chunk().expect("SHA-256 has 32 bytes")))
    }
}

/// What an archive was started with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    pub channel: Option<Channel>,
    /// The [`Airing::changes`] that it has heard of, so that a late copy cannot undo a later change.
    pub after: u64,
    /// How many the cluster has.
    pub archives: u8,
    /// Before format 8, the first archive to leave a channel switched it off.
    #[serde(default)]
    pub is_one_vote: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Airing {
    pub changes: u64,
    channels: BTreeMap<ArchiveId, Channel>,
    /// With the last tick that was sealed before it was switched on.
    on: Option<(Channel, Tick)>,
    /// It has been on, and is no longer. A show that was never broadcast has nothing to hide from its aftermovie.
    pub is_switched_off: bool,
}

impl Airing {
    /// From all that history keeps.
    pub fn restored(is_switched_off: bool) -> Airing {
        Airing { is_switched_off, ..Airing::default() }
    }

    pub fn channel_of(&self, archive: ArchiveId) -> Option<Channel> {
        self.channels.get(&archive).copied()
    }

    /// The tick after which it has been on there without a break, if it is.
    pub fn on_after(&self, channel: Channel) -> Option<Tick> {
        self.on.filter(|&(on, _)| on == channel).map(|(_, after)| after)
    }

    /// Whether a tick's events must tell of the difference.
    pub fn is_switched_from(&self, earlier: &Airing) -> bool {
        self.is_switched_off != earlier.is_switched_off || (earlier.on.is_some() && self.on != earlier.on)
    }

    pub fn is_changed_by(&self, archive: ArchiveId, tuning: Tuning) -> bool {
        tuning.after == self.changes && tuning.channel != self.channel_of(archive)
    }

    /// One that joins most of the archives on a channel switches it on, and one that leaves fewer on it switches it off.
    pub fn tune(&mut self, archive: ArchiveId, tuning: Tuning, sealed: Tick) {
        self.changes += 1;
        let left = self.channels.remove(&archive);
        let remaining = self.channels.iter().filter(|it| it.0.0 < tuning.archives && Some(*it.1) == left);
        let is_outvoted = tuning.is_one_vote && 2 * remaining.count() > tuning.archives.into();
        self.is_switched_off |= self.on.take_if(|&mut (on, _)| Some(on) == left && !is_outvoted).is_some();
        let Some(channel) = tuning.channel else { return };
        self.channels.insert(archive, channel);
        self.channels.retain(|archive, _| archive.0 < tuning.archives);
        let agreed = self.channels.values().filter(|&&it| it == channel).count();
        if 2 * agreed > tuning.archives.into() && self.on_after(channel).is_none() {
            (self.on, self.is_switched_off) = (Some((channel, sealed)), false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each start is an archive and its `to`, a tick after the last. Gives since when "a" is on.
    fn after(is_one_vote: bool, starts: &[(u8, &str)]) -> (Option<u64>, bool) {
        let mut airing = Airing::default();
        for (tick, &(archive, to)) in (1..).zip(starts) {
            let channel = (!to.is_empty()).then(|| Channel::of(to));
            let tuning = Tuning { channel, after: airing.changes, archives: 3, is_one_vote };
            if airing.is_changed_by(ArchiveId(archive), tuning) {
                airing.tune(ArchiveId(archive), tuning, Tick(tick));
                let late = Tuning { channel: Some(Channel::of("late")), ..tuning };
                assert!(!airing.is_changed_by(ArchiveId(archive), late));
            }
        }
        (airing.on_after(Channel::of("a")).map(|it| it.0), airing.is_switched_off)
    }

    #[test]
    fn most_archives_switch_it_on_or_off_and_one_old_file_does_neither() {
        let then = |more: &[(u8, &str)]| after(true, &[&[(0, "a"), (1, "a"), (2, "a")], more].concat());
        assert_eq!(then(&[(0, "")]), (Some(2), false));
        assert_eq!(then(&[(0, "b"), (0, "a"), (1, "")]), (Some(2), false));
        assert_eq!(then(&[(0, ""), (1, "")]), (None, true));
        assert_eq!(then(&[(0, ""), (1, ""), (2, "a")]), (None, true));
        assert_eq!(then(&[(0, ""), (1, ""), (0, "a")]), (Some(6), false));
        assert_eq!(then(&[(0, "b"), (1, "b"), (2, "a")]), (None, false));
    }

    #[test]
    fn in_an_earlier_formats_log_one_archive_switches_it_off_most_switch_it_on_and_an_old_file_does_neither()
    {
        assert_eq!(after(false, &[(0, ""), (1, "a")]), (None, false));
        let then = |more: &[(u8, &str)]| after(false, &[&[(0, "a"), (1, "a"), (2, "a")], more].concat());
        assert_eq!(then(&[(0, "a")]), (Some(2), false));
        assert_eq!(then(&[(0, "")]), (None, true));
        assert_eq!(then(&[(0, ""), (1, "a"), (2, "a")]), (None, true));
        assert_eq!(then(&[(0, ""), (1, ""), (0, "a"), (1, "a"), (2, "a")]), (Some(6), false));
        assert_eq!(then(&[(0, "b"), (1, "b"), (2, "a")]), (None, false));
    }
}
