//! Writes the history of a large show with no cluster, and times the archive's share of that. Time `replay` and `restore` on it.
//!
//!     cargo run --release -p quayside-server --example large_history -- DIR PLAYERS SECONDS
//!
//! Everyone makes an input in every tick. Two in five press on one spot, and the rest wander.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use quayside_archive::{Replayer, TickLog};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Head, SEGMENT_TICKS};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::lineage::WorldId;
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_host::clock::wall_time;
use quayside_log::Residents;
use quayside_log::stored::REGISTER;
use quayside_store::archive::{Header, History, Segment, StoredFile};
use quayside_wire::{PlayerId, Schedule};
use quayside_world::{
    Body, BodyId, Input, InputNumber, Intent, Place, PlayerRole, RULES_VERSION, Stance, TICKS_PER_SECOND,
    Tick, Venue, metres,
};

const SHARDS: usize = 24;

fn main() -> anyhow::Result<()> {
    let argument = |nth| std::env::args().nth(nth).context("give DIR PLAYERS SECONDS");
    let history = History::in_folder(&PathBuf::from(argument(1)?))?;
    let (players, seconds): (u32, u64) = (argument(2)?.parse()?, argument(3)?.parse()?);
    let side = f64::from(players).sqrt().ceil() + 2.0;
    let venue = Venue::hall(Place::from_metres(side, side), Vec::new());
    let (opening, schedule) =
        (Checkpoint::opening(venue.clone()), Schedule { tick: Tick(1), starts: wall_time() });
    let mut replayer =
        Replayer::new(&FullCheckpoint { checkpoint: opening.clone().into(), lots: Vec::new() });
    let header = Header { world: WorldId(1), generation: 1, rules: RULES_VERSION, build: String::new() };
    let (mut head, mut residents, mut tick_logs) = (Head::default(), Residents::default(), Vec::new());
    let mut random = fastrand::Rng::with_seed(1);
    for tick in Tick(1).through(Tick(seconds * TICKS_PER_SECOND)) {
        let mut events = TickEvents { tick, ..TickEvents::default() };
        if tick == Tick(1) {
            (events.venue, events.schedule) = (Some(venue.clone()), Some(schedule));
            (events.joins, events.players) = (0..players).map(|nth| arrival(nth, side as u32 - 2)).unzip();
        } else {
            events.announced.push((tick - 1, replayer.world().digest()));
        }
        let inputs =
            Vec::from_iter(replayer.world().bodies().iter().map(|it| input(it, tick, side, &mut random)));
        replayer.step(&events, &inputs).unwrap();
        residents.follow(&events);
        let mut shards = vec![Vec::new(); SHARDS];
        inputs.into_iter().for_each(|input| shards[input.body.0 as usize % SHARDS].push(input));
        shards.iter_mut().for_each(|shard| random.shuffle(shard));
        tick_logs.push(TickLog {
            tick_events: events.into(),
            inputs: shards.into_iter().map(Into::into).collect(),
        });
        if tick.0.is_multiple_of(SEGMENT_TICKS) {
            let (began, file) = (Instant::now(), Segment::of(&tick_logs));
            let sorted = began.elapsed();
            let (file, next) = StoredFile::segment(&header, head, &file);
            println!(
                "{}: {} kB in {:.2?}, of which {sorted:.0?} to sort",
                file.name,
                file.bytes.len() / 1000,
                began.elapsed()
            );
            history.put(&[file])?;
            (head, tick_logs) = (next, Vec::new());
        }
        if tick.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) {
            let checkpoint = Checkpoint { tick, digest: replayer.world().digest(), ..opening.clone() }.into();
            let whole = FullCheckpoint { checkpoint, lots: replayer.lots() };
            history.put(&[StoredFile::checkpoint(
                &header,
                &whole,
                &REGISTER.write(&(residents.clone(), schedule)),
            )])?;
        }
    }
    Ok(())
}

fn arrival(nth: u32, in_a_row: u32) -> (Join, PlayerId) {
    let place = Place::from_metres(f64::from(nth % in_a_row + 1), f64::from(nth / in_a_row + 1));
    let lot = LotId((nth / 3000) as u16);
    (Join { body: BodyId(nth + 1), place, elevation: 0, lot, role: PlayerRole::Fan }, PlayerId(nth.into()))
}

fn input(body: &Body, tick: Tick, side: f64, random: &mut fastrand::Rng) -> Input {
    let to_the_stage = (-metres(body.place().y)).atan2(side / 2.0 - metres(body.place().x));
    let heading = match f64::from(body.id.0) < side * side * 0.4 {
        true => (to_the_stage / std::f64::consts::TAU * 256.0) as i32 as u8,
        false => (u64::from(body.id.0) * 97 + tick.0) as u8,
    };
    let intent = Intent::new(Stance::Walk, heading.wrapping_add(random.u8(..3)), 100);
    Input { body: body.id, number: InputNumber(tick.0 as u32), intent }
}
