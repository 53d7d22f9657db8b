//! Players' ids, as a login service writes them, and the numbers that the venue knows them by.
//!
//! Inside the cluster, an id that is a decimal number of 64 bits is its own number. Any other gets one from a keyed hash,
//! in a range that is kept for those. Outside it, every player has a *public number* in that range. So a fan can work out
//! neither the id behind a number, nor the number of an id.
//! See `journal/any-id-for-a-player.md` and `journal/finding-a-fan-by-id.md`.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{PlayerId, Time};

/// As in OpenID Connect.
pub const MAX_ID_BYTES: usize = 255;
/// Above every signed 64-bit number, where databases' ids end.
const HASHED_NUMBERS: Range<u64> = 17_300_000_000_000_000_000..17_400_000_000_000_000_000;

/// A ticket's `sub`. Two are the same only if every byte is. It may be an e-mail address, so no other player is sent it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoginId(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a player's id is 1 to {MAX_ID_BYTES} bytes of UTF-8")]
pub struct BadId;

impl LoginId {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The number that it spells. Each has one spelling, so `007` and `+7` are none.
    pub fn as_number(&self) -> Option<PlayerId> {
        let is_plain = &*self.0 == "0" || !self.0.starts_with(['0', '+']);
        self.0.parse().ok().filter(|_| is_plain).map(PlayerId)
    }
}

impl FromStr for LoginId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<LoginId, BadId> {
        (1..=MAX_ID_BYTES).contains(&text.len()).then(|| LoginId(text.into())).ok_or(BadId)
    }
}

/// For people to read and to copy, so it is written as it is. Only an id with something that could rewrite a terminal,
/// or cannot be seen, is escaped, in the quotes from which a shell reads the id itself back.
impl fmt::Display for LoginId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rest = self.0.replace(['\\', '\'', '"'], "_");
        if rest.trim().escape_debug().eq(rest.chars()) {
            return f.pad(&self.0);
        }
        let escape = |it: char| match it {
            '"' => it.to_string(),
            _ if it.escape_debug().len() == 1 => it.to_string(),
            _ => it.to_string().as_bytes().escape_ascii().to_string(),
        };
        f.pad(&format!("$'{}'", String::from_iter(self.0.chars().map(escape))))
    }
}

impl PlayerId {
    /// A gate's answer to one who asks for the number of an id that their ticket does not let them find. It is nobody's
    /// public number.
    pub const WITHHELD: PlayerId = PlayerId(0);

    /// Records keep a `login` beside a number only where the number does not spell it.
    pub fn id(self, login: Option<&LoginId>) -> LoginId {
        login.cloned().unwrap_or_else(|| LoginId(self.0.to_string().into()))
    }
}

/// How a world numbers its players. It is drawn once, holds for good, and never leaves the cluster and its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    key: [u8; 16],
    first: u64,
    count: u64,
}

impl Numbering {
    /// `known` are the numbers that an older world has in use. The range avoids them, so that they keep their meaning.
    pub fn new(secret: &[u8], known: impl IntoIterator<Item = PlayerId>) -> Numbering {
        let in_the_way = known.into_iter().map(|it| it.0).filter(|it| HASHED_NUMBERS.contains(it));
        let mut bounds = Vec::from_iter(in_the_way.chain([HASHED_NUMBERS.start - 1, HASHED_NUMBERS.end]));
        bounds.sort_unstable();
        let gap = bounds.windows(2).max_by_key(|pair| pair[1] - pair[0]).expect("the range has two ends");
        Numbering { key: hash(secret, b"players' numbers"), first: gap[0] + 1, count: gap[1] - gap[0] - 1 }
    }

    /// An id that spells a number in the range is hashed too. Otherwise whoever chose it would be that number's player.
    pub fn number_of(&self, id: &LoginId) -> PlayerId {
        id.as_number().filter(|&it| !self.is_public(it)).unwrap_or_else(|| self.hashed(id.as_str()))
    }

    /// What other players, the API and the feed know this player by.
    pub fn public_number(&self, player: PlayerId) -> PlayerId {
        if self.is_public(player) { player } else { self.hashed(&player.0.to_string()) }
    }

    /// The same in a world that may have no numbering. Only the history of an old release has players and lacks one.
    pub fn publish(numbering: Option<Numbering>, player: PlayerId) -> PlayerId {
        numbering.map_or(player, |it| it.public_number(player))
    }

    /// The public number of the player whom a client means by `number`. One outside the range spells an id, and it means
    /// that id's player only for a client that `may_find` them. Otherwise it is returned as it is, and is nobody's.
    pub fn resolve(&self, number: PlayerId, may_find: impl FnOnce(&LoginId) -> bool) -> PlayerId {
        if !self.is_public(number) && may_find(&number.id(None)) {
            self.public_number(number)
        } else {
            number
        }
    }

    fn is_public(&self, number: PlayerId) -> bool {
        number.0.wrapping_sub(self.first) < self.count
    }

    fn hashed(&self, id: &str) -> PlayerId {
        let place = u128::from_le_bytes(hash(&self.key, id.as_bytes())) % u128::from(self.count.max(1));
        PlayerId(self.first.wrapping_add(place as u64))
    }

    /// For a shuffle that no outsider can undo. No id is hashed alike, as UTF-8 has no byte 255.
    pub(crate) fn secret_rank(&self, nth: u32) -> u128 {
        let [a, b, c, d] = nth.to_le_bytes();
        u128::from_le_bytes(hash(&self.key, &[255, a, b, c, d]))
    }

    /// For a [`Stub`](crate::Stub). UTF-8 has no byte 254 either.
    pub(crate) fn secret_mark(&self, player: PlayerId, came: Time) -> u64 {
        let message = [&[254][..], &player.0.to_le_bytes(), &came.0.to_le_bytes()].concat();
        u128::from_le_bytes(hash(&self.key, &message)) as u64
    }

    /// An id's number, and the id itself unless that spells it. None if it takes a numbering, and there is none yet.
    pub fn identify(numbering: Option<Numbering>, id: LoginId) -> Option<(PlayerId, Option<LoginId>)> {
        let spelt = id.as_number();
        let player =
            numbering.map(|it| it.number_of(&id)).or(spelt.filter(|it| !HASHED_NUMBERS.contains(&it.0)))?;
        Some((player, (spelt != Some(player)).then_some(id)))
    }
}

fn hash(key: &[u8], message: &[u8]) -> [u8; 16] {
    *Sha256::new().chain_update(key).chain_update(message).finalize().first_chunk().expect("it is longer")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn number(numbering: Numbering, id: impl ToString) -> u64 {
        numbering.number_of(&id.to_string().parse().unwrap()).0
    }

    #[test]
    fn a_number_is_its_own_and_every_other_spelling_is_somebody_else() {
        let numbering = Numbering::new(b"secret", []);
        for own in [0, 7, 1 << 63, u64::MAX] {
            assert_eq!(number(numbering, own), own);
        }
        let ids =
            ["007", "+7", "-7", "7 ", " 7", "7.0", "00", "٧", "18446744073709551616", "é", "e\u{301}", "É"];
        let numbers = BTreeSet::from(ids.map(|id| number(numbering, id)));
        assert!(numbers.len() == ids.len() && numbers.iter().all(|it| HASHED_NUMBERS.contains(it)));
    }

    #[test]
    fn no_public_number_can_be_told_from_an_id_without_the_worlds_secret() {
        for id in ["0", "7", "76561198000000001", "18446744073709551615", "ada@example.com"] {
            let [here, there] = [b"a", b"b"]
                .map(|secret| Numbering::new(secret, []))
                .map(|it| it.public_number(PlayerId(number(it, id))).0);
            assert!(here != there && HASHED_NUMBERS.contains(&here), "{id}");
        }
    }

    #[test]
    fn an_id_is_shown_as_it_is_unless_some_of_it_cannot_be_seen() {
        let shown = |id: &str| id.parse::<LoginId>().unwrap().to_string();
        for id in ["o'brien@example.com", r"CORP\nick", r#"say "hi""#, "<b>a/b</b>", "น้ำ🎸"] {
            assert_eq!(shown(id), id);
        }
        assert_eq!(
            ["CORP\nick", "ada ", "a\u{202e}b", "\x1b[2J"].map(shown),
            [r"$'CORP\nick'", "$'ada '", r"$'a\xe2\x80\xaeb'", r"$'\x1b[2J'"]
        );
    }

    #[test]
    fn a_shell_reads_an_escaped_id_back_as_the_id_itself() {
        for id in ["ada\n", " o'brien", "CORP\\nick\t", "é\u{200b}1 \"$HOME\"", "\x1bad"] {
            let line = format!("printf %s {}", id.parse::<LoginId>().unwrap());
            let read = std::process::Command::new("bash").args(["-c", &line]).output().unwrap();
            assert_eq!(read.stdout, id.as_bytes(), "{line}");
        }
    }

    /// Bans are stored by number.
    #[test]
    fn an_id_keeps_its_number_for_good_and_has_another_in_each_world() {
        let numbering = Numbering { key: [1; 16], ..Numbering::new(b"", []) };
        assert_eq!(number(numbering, "ada@example.com"), 17_352_517_615_021_039_277);
        let hers = PlayerId(number(numbering, "ada@example.com"));
        assert_eq!(numbering.public_number(hers), hers);
        let [here, there] = [b"a", b"b"].map(|secret| number(Numbering::new(secret, []), "ada@example.com"));
        assert_ne!(here, there);
    }

    #[test]
    fn nobody_becomes_another_player_by_taking_their_number_for_an_id() {
        let numbering = Numbering::new(b"secret", []);
        let hers = number(numbering, "ada@example.com");
        assert_ne!(number(numbering, hers), hers);
        assert_eq!(Numbering::identify(None, PlayerId(hers).id(None)), None);
    }

    #[test]
    fn an_older_worlds_players_keep_their_numbers_wherever_those_lie() {
        let mut rng = fastrand::Rng::with_seed(1);
        let ends = [HASHED_NUMBERS.start, HASHED_NUMBERS.end - 1];
        let known = Vec::from_iter((0..90_000).map(|_| rng.u64(..)).chain(ends));
        let numbering = Numbering::new(b"secret", known.iter().copied().map(PlayerId));
        assert!(known.iter().all(|&it| number(numbering, it) == it) && numbering.count > 1 << 49);
    }
}
