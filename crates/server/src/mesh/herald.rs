//! Tells a replica of moves that no other replica knows of, or asks it to excuse another. The first takes that replica's key,
//! which only the operator and spares have, and the second the other's.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::{Moves, address};
use quayside_host::keys::Credentials;

use super::Route;
use super::excuses::AskExcuse;
use super::frame::Hello;
use super::link::{Breakage, Link};

/// As [`Hello::moves`]: the caller holds no post, and has nothing to say after its hello.
pub(super) const NO_POST: usize = u32::MAX as usize;
const CONNECT_WITHIN: Duration = Duration::from_secs(1);

/// Only the replica's monitor can say whether it has taken them in.
pub fn tell_of_moves(config: &Config, replica: Address, moves: &Moves) -> anyhow::Result<()> {
    call_on(config, replica, replica, &moves.to_json())
}

pub fn ask_to_excuse(
    config: &Config,
    replica: Address,
    excused: Address,
    ask: AskExcuse,
) -> anyhow::Result<()> {
    call_on(config, replica, excused, &serde_json::to_vec(&ask)?)
}

fn call_on(config: &Config, replica: Address, in_the_name_of: Address, json: &[u8]) -> anyhow::Result<()> {
    let keys = Credentials::load(&config.keys_folder(), in_the_name_of)?;
    let hello = Hello { moves: NO_POST, ..Hello::new(config.layout, in_the_name_of) };
    let greet = |address: SocketAddr| -> Result<(), Breakage> {
        let stream = std::net::TcpStream::connect_timeout(&address, CONNECT_WITHIN)?;
        stream.set_nonblocking(true)?;
        let (route, mut scratch) = (Route { peer: replica, channel: hello.channel }, [0; 4096]);
        let mut link = Link::dial(TcpStream::from_std(stream), route, &keys, hello, json)?;
        loop {
            match link.write(None).and_then(|_| link.read(&hello, &mut scratch, &mut Vec::new())) {
                Err(Breakage::Lost(_)) if link.greeted => return Ok(()),
                Err(breakage) => return Err(breakage),
                Ok(_) if Instant::now() < link.deadline() => std::thread::sleep(Duration::from_millis(2)),
                Ok(_) => return Err(io::Error::from(ErrorKind::TimedOut).into()),
            }
        }
    };
    let addresses = address::resolve(&config.post(replica)?.inner)?.into_iter();
    let none = Err(io::Error::other("no such host").into());
    Ok(addresses.map(greet).reduce(Result::or).unwrap_or(none)?)
}
