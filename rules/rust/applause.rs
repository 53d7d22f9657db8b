//! A meter of applause. Each word is a clap, and a fan's tenth earns a badge, a pass and a line in the feed.
#![no_std]

mod quayside;

use quayside::{Me, Turn};

const CLAPS: usize = 0;
const ENOUGH: u32 = 10;

#[repr(C)]
struct Board {
    claps: u32,
}

fn body(me: &mut Me, _: &Board) {
    if me.word != 0 {
        me.add(CLAPS, 1);
        me.memo += 1;
    }
    if me.reward == 1 || me.memo >= ENOUGH && me.badge == 0 && me.emit(1) {
        (me.badge, me.passes) = (3, 1);
    }
}

fn show(turn: &Turn, board: &mut Board) {
    if turn.is_first() || turn.cue("rules.hush").is_some() {
        board.claps = 0;
    }
    board.claps += turn.sums[CLAPS] as u32;
}

rules!(Board, body, show);
