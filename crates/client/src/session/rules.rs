//! A player's part in a show's own rules: the words that they say, and the board that they are sent.

use std::time::Duration;

use quayside_wire::Board;
use quayside_world::{Intent, TICKS_PER_SECOND};

use super::{Acted, CannotAct, Session};

/// No message says that the rules have been unloaded, but boards stop coming.
const BOARD_HOLDS_TICKS: u64 = 5 * TICKS_PER_SECOND;

impl Session {
    /// Says a word from 1 to 65,535 to the show's rules, such as a vote. That takes two inputs: the word, and the intent
    /// that held before. The rules have heard it once if the first is accepted, and otherwise never.
    pub fn say(&mut self, now: Duration, word: u16) -> Result<(Acted, Option<Acted>), CannotAct> {
        let held = self.inputs.as_ref().ok_or(CannotAct::Outside)?.held();
        let said = self.act(now, Intent::saying(word));
        let resumed = self.act(now, held).ok();
        Ok((said?, resumed))
    }

    /// The latest, if the show has rules of its own.
    pub fn board(&self, now: Duration) -> Option<&Board> {
        self.board
            .as_deref()
            .filter(|board| self.tick(now).is_some_and(|it| it.since(board.tick) < BOARD_HOLDS_TICKS))
    }

    pub(super) fn on_board(&mut self, board: Board) {
        let known = self.board.get_or_insert_default();
        if board.tick > known.tick {
            **known = board;
        }
    }
}
