//! Who is who: asking about bodies, and following friends.

use quayside_world::{BodyId, PlayerRole};
use serde::{Deserialize, Serialize};

use crate::bytes::{Field, Reader};
use crate::packet::enclose;
use crate::{LoginId, Malformed, PlayerId, Profile, Seat};

/// How many performers everyone is sent. If there are more, it is those who came first.
pub const MAX_PERFORMERS: usize = 16;
pub const MAX_FRIENDS: usize = 8;
/// Performers and friends are shown once in so many frames, wherever they are.
pub const FOLLOWED_EVERY: usize = 3;
/// The most bodies in one question, so that the reply fits a datagram.
pub const MAX_LOOKUPS: usize = 8;

/// Whose a body is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Person {
    pub player: PlayerId,
    pub profile: Profile,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WhoUp {
    /// The reply is `People`, perhaps in parts.
    Ask(Vec<BodyId>),
    /// These friends, in place of any before. The reply is `Following`.
    Follow(Vec<PlayerId>),
    /// Which number this id has, whether or not its player has ever come. The reply is `Number`, with
    /// [`PlayerId::WITHHELD`] unless the asker's ticket lets them find that player.
    AskNumber(LoginId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WhoDown {
    /// A body that has left the venue may be nobody's.
    People(Vec<(BodyId, Option<Person>)>),
    /// Each friend with their body, if they are in the venue.
    Following(Vec<(PlayerId, Option<BodyId>)>),
    Number(LoginId, PlayerId),
}

const ASK: u8 = 34;
const FOLLOW: u8 = 35;
const ASK_NUMBER: u8 = 36;
const PEOPLE: u8 = 162;
const FOLLOWING: u8 = 163;
const NUMBER: u8 = 165;

impl WhoUp {
    pub(crate) const KINDS: [u8; 3] = [ASK, FOLLOW, ASK_NUMBER];

    pub(crate) fn encode(&self, seat: Seat, out: &mut Vec<u8>) {
        match self {
            WhoUp::Ask(bodies) => enclose_list(ASK, seat, bodies, out),
            WhoUp::Follow(players) => enclose_list(FOLLOW, seat, players, out),
            WhoUp::AskNumber(id) => enclose(ASK_NUMBER, seat, out, |out| out.extend(id.as_str().bytes())),
        }
    }

    pub(crate) fn read(kind: u8, from: &mut Reader) -> Result<WhoUp, Malformed> {
        match kind {
            ASK => from.list(MAX_LOOKUPS).map(WhoUp::Ask),
            ASK_NUMBER => read_id(from).map(WhoUp::AskNumber),
            _ => from.list(MAX_FRIENDS).map(WhoUp::Follow),
        }
    }
}

impl WhoDown {
    pub(crate) const KINDS: [u8; 3] = [PEOPLE, FOLLOWING, NUMBER];

    pub(crate) fn encode(&self, seat: Seat, out: &mut Vec<u8>) {
        match self {
            WhoDown::People(people) => enclose_list(PEOPLE, seat, people, out),
            WhoDown::Following(friends) => enclose_list(FOLLOWING, seat, friends, out),
            WhoDown::Number(id, player) => enclose(NUMBER, seat, out, |out| {
                player.put(out);
                out.extend(id.as_str().bytes());
            }),
        }
    }

    pub(crate) fn read(kind: u8, from: &mut Reader) -> Result<WhoDown, Malformed> {
        match kind {
            PEOPLE => from.list(MAX_LOOKUPS).map(WhoDown::People),
            NUMBER => from.get().and_then(|player| Ok(WhoDown::Number(read_id(from)?, player))),
            _ => from.list(MAX_FRIENDS).map(WhoDown::Following),
        }
    }
}

fn read_id(from: &mut Reader) -> Result<LoginId, Malformed> {
    from.text()?.parse().map_err(|_| Malformed("it has an id that is empty or too long"))
}

fn enclose_list(kind: u8, seat: Seat, items: &[impl Field], out: &mut Vec<u8>) {
    enclose(kind, seat, out, |out| items.iter().for_each(|item| item.put(out)));
}

impl Field for Option<Person> {
    fn put(&self, out: &mut Vec<u8>) {
        let Some(Person { player, profile: Profile { role, name, look, .. } }) = self else {
            return out.push(0);
        };
        out.push(if *role == PlayerRole::Performer { 2 } else { 1 });
        player.put(out);
        name.put(out);
        look.put(out);
    }

    fn get(from: &mut Reader) -> Result<Option<Person>, Malformed> {
        let role = match from.get::<u8>()? {
            0 => return Ok(None),
            1 => PlayerRole::Fan,
            2 => PlayerRole::Performer,
            _ => return Err(Malformed("it has an unknown role")),
        };
        Ok(Some(Person {
            player: from.get()?,
            profile: Profile { role, name: from.get()?, look: from.get()?, ..Profile::default() },
        }))
    }
}
