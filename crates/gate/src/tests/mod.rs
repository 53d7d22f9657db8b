//! What a gate promises its players.

mod abuse;
mod allowances;
mod audience;
mod ceiling;
mod confirmed;
mod crowd;
mod crowd_levels;
mod door;
mod finals;
mod frames;
mod friends;
mod inputs;
mod keys;
mod lost;
mod memory;
mod overload;
mod partners;
mod rig;
mod rush;
mod seats;
mod sessions;
mod show;
mod sizes;
mod spectators;
mod staleness;
mod standing_in;
mod streams;
mod threads;
mod twin;
mod whole_crowd;
mod worst_frame;

use quayside_wire::{Down, Scene, Seat, Time, envelopes};

use self::crowd::Crowd;
use self::rig::Rig;

fn small_venue() -> Rig {
    Rig::new(Crowd::scattered(1, 1, &[(100, [2.0, 2.0, 20.0, 20.0])]), 2)
}

impl Rig {
    fn heard_on(&self, connection: u32, seat: Seat) -> impl Iterator<Item = (Time, Down<'_>)> {
        let packets = self.packets.iter().filter(move |(_, to, _)| to.0 == u64::from(connection));
        packets.flat_map(move |(at, _, packet)| {
            let own = envelopes(packet).map(Result::unwrap).filter(move |envelope| envelope.seat == seat);
            own.map(|envelope| (*at, Down::decode(envelope).unwrap().unwrap()))
        })
    }

    fn heard(&self, player: u32) -> impl Iterator<Item = (Time, Down<'_>)> {
        self.heard_on(player, Seat(0))
    }

    fn scenes(&self, player: u32) -> impl Iterator<Item = (Time, Scene)> {
        let mut reader = quayside_wire::FrameReader::default();
        let frames = self.heard(player).filter_map(move |(at, message)| match message {
            Down::Frame(frame) => {
                Some(reader.read(frame).unwrap().into_scenes().map(move |scene| (at, scene)))
            }
            _ => None,
        });
        frames.flatten()
    }
}
