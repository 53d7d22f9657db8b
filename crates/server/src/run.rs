//! Starting one part in this process.

use std::fs;

use anyhow::{Context, bail};
use quayside_cluster::Address;

use crate::process::{Precedence, allow_many_sockets};
use crate::{Launch, Shell, misuse};

pub fn run(launch: Launch) -> anyhow::Result<()> {
    let Launch { me, ref data, .. } = launch;
    launch.config.post(me)?;
    fs::create_dir_all(data).with_context(|| {
        misuse!("cannot make {}; give --data a folder that you can write to", data.display())
    })?;
    allow_many_sockets();
    if matches!(me, Address::Gate(_) | Address::Archive(_)) {
        Precedence::Audience.assume();
    }
    let Some(shell) = Shell::open(launch)? else { return Ok(()) };
    tracing::info!(part = %me, time = shell.now().0, "started");
    match me {
        Address::Log(group, replica) => crate::log::run(shell, group, replica),

        Address::Sim(_) => bail!("this build has no sim"),

        Address::Director(_) => bail!("this build has no director"),

        Address::Gate(id) => crate::gate::run(shell, id),

        Address::Archive(id) => crate::archive::run(shell, id),
    }
}
