//! The one way in which a stored file is read. It does no I/O of its own.
//!
//! A read that fails its check may be the fault of the file, or of the way to it: a proxy can cut an answer short, or deny a
//! file that is there. So a file counts as lost only if every copy keeps giving the same answer, and its listing agrees.

use super::{Damaged, HistoryError};

/// So many equal answers in a row show that the next would be the same.
const ALIKE: usize = 3;
const MOST_TRIES: usize = 8;

/// What one copy of a history says when it is asked for a file.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Answer {
    Bytes(Vec<u8>),
    Absent,
    /// The server answers, but not with the file, for this reason.
    Withheld(String),
}

/// One copy of a history. An error means that it cannot be reached, or that its disk cannot read the file.
pub(super) trait Source {
    async fn ask(&self, name: &str) -> Result<Answer, HistoryError>;
    /// Whether its listing has the file with this size, or lacks it if there is no size.
    async fn lists_as(&self, name: &str, size: Option<u64>) -> Result<bool, HistoryError>;
}

/// Asks one copy until an answer passes `check`, or the copy is shown to have no sound one.
pub(super) async fn from_one<T>(
    source: &impl Source,
    name: &str,
    check: impl Fn(&[u8]) -> Result<T, Damaged>,
) -> Result<T, HistoryError> {
    let (mut previous, mut alike) = (None, 0);
    for _ in 0..MOST_TRIES {
        let answer = source.ask(name).await?;
        alike = if previous.as_ref() == Some(&answer) { alike + 1 } else { 1 };
        match &answer {
            Answer::Bytes(bytes) => match check(bytes) {
                Ok(sound) => return Ok(sound),
                Err(damage) if alike >= ALIKE && source.lists_as(name, Some(bytes.len() as u64)).await? => {
                    return Err(HistoryError::unreadable(name.into(), damage));
                }
                Err(_) => {}
            },
            Answer::Absent if source.lists_as(name, None).await? => {
                return Err(HistoryError::Hole(name.into()));
            }
            Answer::Withheld(why) if alike >= ALIKE => {
                return Err(HistoryError::Withheld(name.into(), why.clone()));
            }
            Answer::Absent | Answer::Withheld(_) => {}
        }
        previous = Some(answer);
    }
    Err(HistoryError::Withheld(name.into(), "its answers do not match its listing, or each other".into()))
}

/// The first of these reads that is sound, one from each copy. The file is lost only if every copy has lost it.
pub(super) fn from_any<T>(
    reads: impl IntoIterator<Item = Result<T, HistoryError>>,
) -> Result<T, HistoryError> {
    let mut failures = Vec::new();
    for read in reads {
        match read {
            Ok(sound) => return Ok(sound),
            Err(error) => failures.push(error),
        }
    }
    let rank = |error: &HistoryError| (error.is_in_the_history(), matches!(error, HistoryError::Hole(_)));
    Err(failures.into_iter().min_by_key(rank).expect("a history has at least one copy"))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures_util::FutureExt;

    use super::*;
    use crate::archive::stored::damaged;

    const FILE: &[u8] = b"the sound file";

    struct Unreliable {
        holds: Option<Vec<u8>>,
        /// The share of its answers that are spoilt on the way.
        spoils: f32,
        is_away: bool,
        random: RefCell<fastrand::Rng>,
    }

    impl Source for Unreliable {
        async fn ask(&self, _: &str) -> Result<Answer, HistoryError> {
            let random = &mut *self.random.borrow_mut();
            if self.is_away {
                return Err(HistoryError::Open("copy".into(), std::io::ErrorKind::TimedOut.into()));
            }
            let Some(mut bytes) = self.holds.clone() else { return Ok(Answer::Absent) };
            match (random.f32() < self.spoils).then(|| random.u8(..4)) {
                Some(0) => return Ok(Answer::Absent),
                Some(1) => return Ok(Answer::Withheld("500".into())),
                Some(2) => bytes.truncate(4),
                Some(_) => bytes[..4].copy_from_slice(&random.u32(..).to_le_bytes()),
                None => {}
            }
            Ok(Answer::Bytes(bytes))
        }

        async fn lists_as(&self, _: &str, size: Option<u64>) -> Result<bool, HistoryError> {
            Ok(self.holds.as_ref().map(|it| it.len() as u64) == size)
        }
    }

    fn read(copies: &[Unreliable]) -> Result<(), HistoryError> {
        let check = |bytes: &[u8]| if bytes == FILE { Ok(()) } else { Err(damaged("wrong")) };
        from_any(copies.iter().map(|it| from_one(it, "file", check).now_or_never().unwrap()))
    }

    #[test]
    fn a_file_is_called_lost_only_if_no_copy_has_it_and_is_read_if_any_copy_gives_it() {
        let mut outcomes = [0; 3];
        for seed in 0..20_000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let copies = Vec::from_iter((0..random.u8(1..=3)).map(|_| {
                Unreliable {
                    holds: random
                        .choice([None, Some(FILE), Some(b"the rotten one"), Some(&FILE[..9])])
                        .unwrap()
                        .map(Vec::from),
                    spoils: random.choice([0.0, 0.0, 0.3, 0.9, 1.0]).unwrap(),
                    is_away: random.u8(..8) == 0,
                    random: random.fork().into(),
                }
            }));
            let is_sound = |it: &Unreliable| it.holds.as_deref() == Some(FILE);
            let is_reliable = |it: &Unreliable| it.spoils == 0.0 && !it.is_away;
            let outcome = match read(&copies) {
                Ok(()) => 0,
                Err(error) if error.is_in_the_history() => 1,
                Err(_) => 2,
            };
            outcomes[outcome] += 1;
            assert!(outcome != 1 || !copies.iter().any(|it| is_sound(it) || it.is_away), "seed {seed}");
            assert!(outcome == 0 || !copies.iter().any(|it| is_sound(it) && is_reliable(it)), "seed {seed}");
            assert!(outcome != 2 || !copies.iter().all(is_reliable), "seed {seed}");
        }
        assert!(outcomes.iter().all(|&it| it > 2000), "{outcomes:?}");
    }
}
