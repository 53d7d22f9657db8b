//! Gives what has come off the sockets to the players, who are fetched from memory several at a time.

use std::ops::Range;

use quayside_wire::{Down, Envelope, Frame, FrameReader, Time, View, envelopes};

use super::group::GroupState;
use super::player::Player;
use super::prefetch::prefetch_ahead;
use super::sockets::{Finding, News};
use super::switchboard::{ConnectionSeat, ELSEWHERE, Line, Switchboard};
use super::watch::Watch;
use super::wheel::Slot;
use crate::record::BreachKind;

#[derive(Default)]
pub struct Inbox {
    pub news: Slot<News>,
    runs: Vec<Run>,
    /// Fed players' own, from one scene, each with whose it is.
    places: Vec<(u32, View)>,
}

/// The messages for one player that stand together in a packet. They would have been one packet on a
/// connection of its own, and so share one fate on its link.
struct Run {
    player: u32,
    connection_seat: ConnectionSeat,
    packet: usize,
    bytes: Range<usize>,
}

impl Inbox {
    pub fn deliver(&mut self, board: &mut Switchboard, players: &mut [Player], group_state: &mut GroupState) {
        let (Inbox { news, runs, places }, is_fed) = (self, group_state.performance.is_fed());
        runs.clear();
        // A short loop, so that its misses overlap.
        let heard = news.iter().filter(|(news, _)| news.what != Finding::LeftLate);
        heard.for_each(|(news, _)| board.note_heard(news.read_at, news.connection));
        for (nth, (News { connection, read_at, what }, packet)) in news.iter().enumerate() {
            let Some(line) = board.line(connection) else { continue };
            if let Finding::Packet { arrived, .. } = what {
                group_state.watch.read_delay(read_at.since(arrived));
                find_runs(read_at, line, (nth, packet), is_fed, &group_state.watch, runs);
                if is_fed {
                    deal_places(read_at, packet, places, players, group_state);
                }
                continue;
            }
            let run = |(player, connection_seat)| Run { player, connection_seat, packet: nth, bytes: 0..0 };
            runs.extend(line.players().map(run));
            if what == Finding::Closed {
                board.forget(connection);
            }
        }
        for (nth, run) in runs.iter().enumerate() {
            let hearer = |nth: usize| players.get(runs.get(nth)?.player as usize);
            match is_fed {
                true => prefetch_ahead::<4>(
                    nth,
                    hearer,
                    Player::prefetch_for_fed_news,
                    Player::prefetch_for_answers,
                ),
                false => prefetch_ahead::<2>(
                    nth,
                    hearer,
                    Player::prefetch_for_receiving,
                    Player::prefetch_for_traffic,
                ),
            }
            let (News { read_at, what, .. }, packet) = news.get(run.packet);
            let (on, packet) = (run.connection_seat, &packet[run.bytes.clone()]);
            match run.player {
                ELSEWHERE => board.relay.tell(on, read_at, what, packet),
                index => players[index as usize].take_news(on, read_at, what, packet, group_state),
            }
        }
    }
}

/// A feeder's frames are for all who share the connection.
fn deal_places(
    now: Time,
    packet: &[u8],
    places: &mut Vec<(u32, View)>,
    players: &mut [Player],
    group_state: &mut GroupState,
) {
    let GroupState { watch, fed_bodies, .. } = group_state;
    let mut reader = FrameReader::default();
    let frames = envelopes(packet).flatten().filter_map(|envelope| reader.read(Down::frame(envelope)?));
    for scene in frames.flat_map(Frame::into_scenes) {
        places.clear();
        places.extend(scene.views().filter_map(|view| Some((*fed_bodies.get(&view.body)?, view))));
        watch.places_came(now, scene.tick);
        for (nth, &(player, view)) in places.iter().enumerate() {
            let seer = |nth: usize| Some(&players[places.get(nth)?.0 as usize]);
            prefetch_ahead::<4>(nth, seer, Player::prefetch_for_fed_news, Player::prefetch_for_own_place);
            players[player as usize].see_own_place(now, scene.tick, view);
        }
    }
}

fn find_runs(
    now: Time,
    line: &Line,
    (packet, bytes): (usize, &[u8]),
    is_fed: bool,
    watch: &Watch,
    runs: &mut Vec<Run>,
) {
    let mut end = 0;
    for envelope in envelopes(bytes) {
        let envelope = match envelope {
            Ok(envelope) => envelope,
            Err(error) => return watch.breach(BreachKind::Unreadable, now, || error.to_string()),
        };
        let start = end;
        end += envelope.bytes.len();
        if is_fed && Down::frame(envelope).is_some() {
            continue;
        }
        match (line.player_at(envelope.seat), runs.last_mut()) {
            (Some(Some((player, _))), Some(last))
                if (last.player, last.packet, last.bytes.end) == (player, packet, start) =>
            {
                last.bytes.end = end
            }
            (Some(Some((player, connection_seat))), _) => {
                runs.push(Run { player, connection_seat, packet, bytes: start..end })
            }
            (Some(None), _) => {}
            (None, _) => note_if_admitted(now, envelope, watch),
        }
    }
}

/// Only a forger says hello from a seat that it was not given.
fn note_if_admitted(now: Time, envelope: Envelope, watch: &Watch) {
    if let Ok(Some(Down::Welcome(welcome))) = Down::decode(envelope) {
        watch.breach(BreachKind::ForgeryAdmitted, now, || format!("{welcome:?}"));
    }
}
