//! On a fleet, bots run beside their gate, as no network between shared machines carries a connection for each. So a
//! newcomer who goes to another gate before they have a body is handed over to the bots of that gate.
//! See `journal/bots-that-follow.md`.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;

use bytemuck::{Pod, Zeroable};

use super::role::Role;

/// All that the next process needs beyond the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Newcomer {
    pub player: u64,
    /// Their wait at the door goes on from then.
    pub asked_to_join: u64,
    /// That of their last hello.
    pub attempt: u64,
}

/// A failure to hand a player over would pass for the venue's failure to answer them, so it ends the bots.
type Arrivals = Mutex<io::Result<VecDeque<Newcomer>>>;

pub struct Handover {
    /// Everyone's, by player from 1.
    roles: Vec<Role>,
    /// By gate.
    others: Vec<(SocketAddr, OnceLock<Sender<Newcomer>>)>,
    arrivals: Arc<Arrivals>,
}

fn lock(arrivals: &Arrivals) -> MutexGuard<'_, io::Result<VecDeque<Newcomer>>> {
    arrivals.lock().expect("nothing panics with the lock")
}

fn spawn(arrivals: &Arc<Arrivals>, work: impl FnOnce(&Arc<Arrivals>) -> io::Result<()> + Send + 'static) {
    let arrivals = arrivals.clone();
    thread::spawn(move || work(&arrivals).unwrap_or_else(|error| *lock(&arrivals) = Err(error)));
}

impl Handover {
    /// The bots of each gate listen at one of the `addresses`.
    pub fn open(listener: TcpListener, addresses: &[SocketAddr], roles: Vec<Role>) -> Handover {
        let arrivals = Arc::new(Mutex::new(Ok(VecDeque::new())));
        spawn(&arrivals, move |arrivals| {
            listener.incoming().try_for_each(|line| line.map(|line| spawn(arrivals, |it| receive(line, it))))
        });
        Handover { roles, others: addresses.iter().map(|&it| (it, OnceLock::new())).collect(), arrivals }
    }

    /// It does not wait.
    pub fn send(&self, gate: usize, newcomer: Newcomer) {
        let &(address, ref courier) = &self.others[gate];
        let start = || {
            let (courier, newcomers) = channel::<Newcomer>();
            spawn(&self.arrivals, move |_| {
                let mut line = TcpStream::connect(address)?;
                line.set_nodelay(true)?;
                newcomers.iter().try_for_each(|it| line.write_all(bytemuck::bytes_of(&it)))
            });
            courier
        };
        // A courier that has stopped has said why.
        _ = courier.get_or_init(start).send(newcomer);
    }

    /// The first that has come of those whose role is wanted.
    pub fn take(&self, is_wanted: impl Fn(&Role) -> bool) -> io::Result<Option<(&Role, Newcomer)>> {
        let mut arrivals = lock(&self.arrivals);
        let failure =
            |error| io::Error::other(format!("cannot hand players over to another gate's bots: {error}"));
        let arrivals = arrivals.as_mut().map_err(failure)?;
        let role = |it: &Newcomer| self.roles.get((it.player as usize).checked_sub(1)?);
        let nth = arrivals.iter().position(|it| role(it).is_some_and(&is_wanted));
        Ok(nth.and_then(|nth| arrivals.remove(nth)).and_then(|it| Some((role(&it)?, it))))
    }
}

/// Until the other process ends.
fn receive(mut line: TcpStream, arrivals: &Arrivals) -> io::Result<()> {
    let mut newcomer = Newcomer::zeroed();
    while line.read_exact(bytemuck::bytes_of_mut(&mut newcomer)).is_ok() {
        lock(arrivals).iter_mut().for_each(|arrivals| arrivals.push_back(newcomer));
    }
    Ok(())
}
