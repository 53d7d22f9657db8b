//! Starting one part in this process.

use std::fs::File;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_director::Director;
use quayside_placement::{Planner, Sizing};
use quayside_sim::{Rollback, Sim};

use crate::files::{Files, is_out_of_space};
use crate::process::{Priority, allow_many_sockets};
use crate::{Launch, Shell, drive, misuse};

pub fn run(launch: Launch) -> anyhow::Result<()> {
    let Launch { me, ref data, .. } = launch;
    let (layout, machine) = (launch.config.layout, launch.config.post(me)?.machine);
    let zone = launch.config.post(me)?.zone_id();
    // A part that has something to keep there waits for space. The others need none.
    let made = Files::real().create_dir_all(data);
    made.or_else(|error| if is_out_of_space(&error) { Ok(()) } else { Err(error) }).with_context(|| {
        misuse!("cannot make {}; give --data a folder that you can write to", data.display())
    })?;
    // Only so that `up` can see it. What must have one writer has a lock of its own.
    let _in_use = File::open(data).inspect(|folder| _ = folder.try_lock_shared());
    allow_many_sockets();
    let Some(shell) = Shell::open(launch)? else { return Ok(()) };
    tracing::info!(part = %me, time = shell.now().0, "started");
    match me {
        Address::Log(group, replica) => crate::log::run(shell, group, replica),

        Address::Sim(id) => {
            drive(shell, Sim::new(layout, id, machine).in_zone(zone), Rollback::default(), Priority::Players)
        }

        Address::Director(id) => {
            let lot = shell.launch.config.bodies_per_node;
            let sizing = lot.map_or_else(Sizing::default, |bodies| Sizing { usual_lot: bodies.get().into() });
            drive(shell, Director::new(layout, id).with_sizing(sizing), Planner::default(), Priority::Spare)
        }

        Address::Gate(id) => crate::gate::run(shell, id),

        Address::Archive(id) => crate::archive::run(shell, id),
    }
}
