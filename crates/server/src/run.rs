//! Starting one part in this process.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::message::MOST_PASS_WORKERS;
use quayside_director::Director;
use quayside_host::files::{Files, OwnFolder, is_out_of_space};
use quayside_host::priority::Priority;
use quayside_host::process::allow_many_sockets;
use quayside_host::{Launch, misuse};
use quayside_placement::{Planner, Sizing};
use quayside_sim::{Rollback, Sim};

use crate::drive::{Driven, WorkerThreads};
use crate::{Shell, drive};

const LOOK_AT_THE_FOLDER_EVERY: Duration = Duration::from_millis(250);

pub fn run(launch: Launch) -> anyhow::Result<()> {
    let Launch { me, ref data, .. } = launch;
    let (layout, machine) = (launch.config.layout, launch.config.post(me)?.machine);
    let zone = launch.config.post(me)?.zone_id();
    // A part that has something to keep there waits for space. The others need none.
    let made = Files::real().create_dir_all(data);
    made.or_else(|error| if is_out_of_space(&error) { Ok(()) } else { Err(error) }).with_context(|| {
        misuse!("cannot make {}; give --data a folder that you can write to", data.display())
    })?;
    allow_many_sockets();
    if launch.config.real_time && matches!(me, Address::Gate(_)) {
        Priority::use_real_time();
    }
    let is_held = keep_to(data, me)?;
    let shell = Shell::new(launch)?;
    let door = if let Address::Gate(id) = me { Some(crate::gate::Door::open(&shell, id)?) } else { None };
    let Some(shell) = Shell::wait_to_open(shell)? else { return Ok(()) };
    if !is_held {
        keep_to(&shell.launch.data, me)?;
    }
    tracing::info!(part = %me, time = shell.now().0, "started");
    Priority::Finality.assume();
    match me {
        Address::Log(group, replica) => crate::log::run(shell, group, replica),

        Address::Sim(id) => {
            // One processor is left to the final lanes.
            let processors = std::thread::available_parallelism().map_or(1, usize::from);
            let (count, mut workers) = ((processors - 1).clamp(1, MOST_PASS_WORKERS), WorkerThreads::new());
            (0..count).try_for_each(|_| workers.add(&shell, Rollback::default(), Priority::Players))?;
            let sim = Sim::new(layout, id, machine).in_zone(zone).with_workers(count);
            Driven::post(shell, sim, workers)?.serve().map(Driven::close)
        }

        Address::Director(id) => {
            let lot = shell.launch.config.bodies_per_node;
            let sizing =
                lot.map_or_else(Sizing::default, |bodies| Sizing { largest_lot: bodies.get().into() });
            drive(shell, Director::new(layout, id).with_sizing(sizing), Planner::default(), Priority::Spare)
        }

        Address::Gate(_) => crate::gate::run(shell, door.expect("a gate has opened its door")),

        Address::Archive(id) => crate::archive::run(shell, id),
    }
}

/// False if the folder is not there. A part with a disk ends if another folder is put in its place, as it would read from that.
fn keep_to(folder: &Path, me: Address) -> std::io::Result<bool> {
    let Some(own) = OwnFolder::hold(folder) else { return Ok(false) };
    let name = folder.display().to_string();
    let watch = move || {
        while !own.has_been_replaced() {
            std::thread::sleep(LOOK_AT_THE_FOLDER_EVERY);
        }
        tracing::error!("another folder has been put in place of {name}; start {me} again to run from that");
        // The log is written by a thread of its own.
        std::thread::sleep(LOOK_AT_THE_FOLDER_EVERY / 5);
        std::process::exit(1)
    };
    if me.has_disk() {
        std::thread::Builder::new().name("folder".into()).spawn::<_, ()>(watch)?;
    }
    Ok(true)
}
