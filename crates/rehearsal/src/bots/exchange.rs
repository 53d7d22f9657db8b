//! Carries letters between the groups of a fleet's processes of bots. Each is addressed to a player at some part, and
//! is delivered to the one group there that would play them. It has no thread: each group serves it in its turn.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use quayside_wire::Time;

use super::trunks::{Arrival, Mark, Trunks};
use super::wheel::Slot;

/// Between shared machines a packet costs as much as 50 KB in it do, so all that is for one machine leaves together.
const WRITE_EVERY: Duration = Duration::from_millis(10);
const READ_EVERY: Duration = Duration::from_millis(3);
/// On one trunk. A packet for a relay then waits behind a quarter of a megabyte at most, however many bots want to move.
const MOST_BOTS_UNDER_WAY: usize = 8;
/// No player has this number. A letter to it says that its part's bots have nothing left to wait for.
const SETTLED: u32 = 0;

pub struct Exchange {
    part: u16,
    /// By player.
    groups: Vec<u16>,
    /// By group. Each letter is with its player.
    mailboxes: Vec<Mutex<Slot<u32>>>,
    outbox: Mutex<Outbox>,
    office: Mutex<Office>,
    /// By part: how many more bots may set out for it.
    passes: Vec<AtomicUsize>,
    script_ends: Time,
    unsettled_groups: AtomicUsize,
    is_over: AtomicBool,
}

/// Letters, each with its part and its player.
pub type Outbox = Slot<(u16, u32)>;

struct Office {
    trunks: Trunks,
    leaving: Outbox,
    read_due: Time,
    write_due: Time,
    /// By part.
    has_settled: Vec<bool>,
    /// Up to the letters which say that this part has.
    last_word: Option<Mark>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no bot has panicked")
}

impl Exchange {
    /// `groups` says which of `group_count` has each player, should they come here.
    pub fn new(
        trunks: Trunks,
        (part, parts): (u16, usize),
        (groups, group_count): (Vec<u16>, usize),
        script_ends: Time,
    ) -> Exchange {
        let (leaving, read_due, write_due) = Default::default();
        Exchange {
            part,
            groups,
            mailboxes: (0..group_count).map(|_| Mutex::default()).collect(),
            outbox: Mutex::default(),
            office: Mutex::new(Office {
                trunks,
                leaving,
                read_due,
                write_due,
                has_settled: vec![false; parts],
                last_word: None,
            }),
            passes: (0..parts).map(|_| MOST_BOTS_UNDER_WAY.into()).collect(),
            script_ends,
            unsettled_groups: group_count.into(),
            is_over: false.into(),
        }
    }

    /// Replaces `mail` with all that has come for the group.
    pub fn collect(&self, group: usize, mail: &mut Slot<u32>) {
        mail.clear();
        std::mem::swap(mail, &mut lock(&self.mailboxes[group]));
    }

    /// It leaves none in `letters`.
    pub fn post(&self, letters: &mut Outbox) {
        if letters.bytes() > 0 {
            let mut outbox = lock(&self.outbox);
            for ((part, player), letter) in letters.iter() {
                if part == self.part {
                    self.deliver(player, letter)
                } else {
                    outbox.push((part, player), letter)
                }
            }
            letters.clear();
        }
    }

    /// Says whether a bot may set out for that part now. Until then it plays on where it is.
    pub fn take_pass(&self, part: u16) -> bool {
        self.passes[usize::from(part)].fetch_update(SeqCst, SeqCst, |passes| passes.checked_sub(1)).is_ok()
    }

    fn deliver(&self, player: u32, letter: &[u8]) {
        let group = self.groups.get(player as usize).expect("every part plays the same scenario");
        lock(&self.mailboxes[usize::from(*group)]).push(player, letter);
    }

    /// Once for each group.
    pub fn note_settled(&self) {
        self.unsettled_groups.fetch_sub(1, SeqCst);
    }

    /// Whether no bot of any part needs this one's connections any more.
    pub fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    /// Reads and writes, if it is time to and nobody else is at it. A letter that is lost would pass for the venue's fault,
    /// so a trunk that fails during the script ends the bots.
    pub fn serve(&self, now: Time) -> io::Result<()> {
        let Ok(mut office) = self.office.try_lock() else { return Ok(()) };
        let Office { trunks, leaving, read_due, write_due, has_settled, last_word } = &mut *office;
        let is_writing = now >= *write_due;
        if is_writing {
            *write_due = now + (WRITE_EVERY - Duration::from_micros(now.0 % WRITE_EVERY.as_micros() as u64));
            let settles = self.unsettled_groups.load(SeqCst) == 0
                && !std::mem::replace(&mut has_settled[usize::from(self.part)], true);
            std::mem::swap(leaving, &mut lock(&self.outbox));
            let others = (0..has_settled.len() as u16).filter(|&part| settles && part != self.part);
            others.for_each(|part| leaving.push((part, SETTLED), &[]));
            leaving.iter().for_each(|((part, player), letter)| trunks.post(part, player, letter));
            leaving.clear();
            if settles {
                *last_word = Some(trunks.mark());
            }
            for (passes, bots) in self.passes.iter().zip(trunks.long_letters_under_way()) {
                passes.store(MOST_BOTS_UNDER_WAY.saturating_sub(bots), SeqCst);
            }
        }
        let mut outcome = Ok(());
        let mut hear = |arrival: Arrival| match arrival {
            Arrival::Letter { from, to: SETTLED, .. } => has_settled[usize::from(from)] = true,
            Arrival::Letter { to, bytes, .. } => self.deliver(to, bytes),
            Arrival::Lost(part, _) if now >= self.script_ends => has_settled[usize::from(part)] = true,
            Arrival::Lost(part, error) => {
                outcome = Err(io::Error::other(format!("cannot reach the bots of gate {part}: {error}")));
            }
        };
        if is_writing {
            trunks.write(&mut hear);
        }
        if now >= *read_due {
            *read_due = now + READ_EVERY;
            trunks.read(&mut hear)?;
        }
        if last_word.as_ref().is_some_and(|it| trunks.has_delivered(it)) && !has_settled.contains(&false) {
            self.is_over.store(true, SeqCst);
        }
        outcome
    }
}
