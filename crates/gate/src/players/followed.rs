//! Those whom a player is shown wherever they are: the performers, and the player's friends.

use quayside_wire::{FOLLOWED_EVERY, PlayerId, Record};
use quayside_world::BodyId;

use crate::view::ProvisionalView;

#[derive(Debug, Default)]
pub struct Friends {
    friends: Box<[Friend]>,
    /// Which share of the followed the next frame shows.
    pub turn: u8,
}

/// One who has a body.
#[derive(Clone, Copy, Debug)]
struct Friend {
    player: PlayerId,
    body: BodyId,
    /// Where they were when last looked for, if they were found.
    at: Option<[u32; 2]>,
}

impl Friends {
    pub fn follow(&mut self, friends: &[(PlayerId, Option<BodyId>)]) {
        let at = |body| self.friends.iter().find(|friend| friend.body == body)?.at;
        let friend = |&(player, body): &(_, Option<_>)| Some(Friend { player, body: body?, at: at(body?) });
        self.friends = friends.iter().filter_map(friend).collect();
    }

    pub fn body_in_view(&self, player: PlayerId) -> Option<BodyId> {
        self.friends
            .iter()
            .find(|friend| friend.player == player && friend.at.is_some())
            .map(|friend| friend.body)
    }

    /// The next frame's share of the performers and friends. Even shares keep frames the same size.
    #[inline]
    pub fn next_share<'a>(&'a mut self, view: &'a ProvisionalView) -> impl Iterator<Item = Record> + 'a {
        let turn = usize::from(self.turn);
        self.turn = ((turn + 1) % FOLLOWED_EVERY) as u8;
        let look_for = |friend: &mut Friend| {
            let found = view.everyone.find(friend.body, friend.at.take())?;
            let record = view.everyone.index.records()[found as usize];
            friend.at = Some(record.at());
            Some(record)
        };
        // Performers count from the first turn and friends from the last, so neither's remainder falls on the other's.
        let friends = self.friends.iter_mut().skip(FOLLOWED_EVERY - 1 - turn).step_by(FOLLOWED_EVERY);
        view.performers.iter().copied().skip(turn).step_by(FOLLOWED_EVERY).chain(friends.filter_map(look_for))
    }
}
