//! Looks up the gates that others name. A name server may take seconds, so that is done on a thread of its own.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::{io, thread};

use quayside_transport::Route;

/// A gate could name any number of hosts, so only the latest are kept, and only a few are looked up at once.
const MOST_KNOWN: usize = 256;
const MOST_ASKED: usize = 4;

pub struct Names {
    look_up: fn(&str) -> io::Result<Vec<Route>>,
    /// Each under its `host:port`, oldest first.
    known: VecDeque<(String, Vec<Route>)>,
    asked: Vec<(String, mpsc::Receiver<Vec<Route>>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    At(Vec<Route>),
    NotYet,
    Nowhere,
}

impl Names {
    pub fn new(look_up: fn(&str) -> io::Result<Vec<Route>>) -> Names {
        Names { look_up, known: VecDeque::new(), asked: Vec::new() }
    }

    pub fn learn(&mut self, address: String, routes: Vec<Route>) {
        self.known.retain(|(known, _)| *known != address);
        self.known.drain(..self.known.len().saturating_sub(MOST_KNOWN - 1));
        self.known.push_back((address, routes));
    }

    /// Starts to look it up. So does a name that is known, in case it has moved by the next time.
    pub fn ask(&mut self, address: &str) {
        if let Ok(socket) = address.parse::<SocketAddr>() {
            return self.learn(address.into(), vec![socket.into()]);
        }
        self.collect();
        if self.asked.len() < MOST_ASKED && !self.is_asked(address) {
            let ((teller, reply), look_up, name) = (mpsc::channel(), self.look_up, address.to_owned());
            let work = move || look_up(&name).map(|routes| teller.send(routes));
            // If it cannot start, the reply's end says so.
            let _ = thread::Builder::new().name("quayside-names".into()).spawn(work);
            self.asked.push((address.into(), reply));
        }
    }

    /// It never waits.
    pub fn find(&mut self, address: &str) -> Found {
        self.collect();
        match self.known.iter().find(|(known, _)| known == address) {
            Some((_, routes)) => Found::At(routes.clone()),
            None if self.is_asked(address) => Found::NotYet,
            None => Found::Nowhere,
        }
    }

    fn is_asked(&self, address: &str) -> bool {
        self.asked.iter().any(|(asked, _)| asked == address)
    }

    fn collect(&mut self) {
        for (address, reply) in std::mem::take(&mut self.asked) {
            match reply.try_recv() {
                Ok(routes) => self.learn(address, routes),
                Err(mpsc::TryRecvError::Empty) => self.asked.push((address, reply)),
                Err(mpsc::TryRecvError::Disconnected) => {}
            }
        }
    }
}
