//! Two network namespaces of a test's own, with a veth pair between them. The players are behind a router.

use std::fs::File;
use std::io::{Read, Write, stderr};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};

use rustix::thread::{CapabilitySet, LinkNameSpaceType, capabilities, move_into_link_name_space};

/// The gate's address and the players', for each family.
pub fn addresses() -> [(IpAddr, IpAddr); 2] {
    [("10.61.1.2", "10.78.0.1"), ("fd77::2", "fd78::1")]
        .map(|(gate, players)| (gate.parse().unwrap(), players.parse().unwrap()))
}

/// It lasts until its process reads the end of its input.
pub struct Namespace(Child);

impl Namespace {
    fn new() -> Option<Namespace> {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "ip link set lo up && echo && exec cat"]);
        let mut holder = Namespace(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?);
        holder.0.stdout.as_mut()?.read_exact(&mut [0]).ok()?;
        Some(holder)
    }

    /// Moves this thread. A socket stays where it was made.
    pub fn enter(&self) {
        let name = File::open(format!("/proc/{}/ns/net", self.0.id())).unwrap();
        move_into_link_name_space(name.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
    }

    /// Enters it, and runs each line with `ip`.
    pub fn ip(&self, lines: &str) {
        self.enter();
        for line in lines.lines() {
            assert!(Command::new("ip").args(line.split_whitespace()).status().unwrap().success(), "{line}");
        }
    }

    /// How many datagrams its UDP sockets have received and sent, in both families.
    pub fn socket_packets(&self) -> u64 {
        let read = |name| std::fs::read_to_string(format!("/proc/{}/net/{name}", self.0.id())).unwrap();
        let (v4, v6) = (read("snmp"), read("snmp6"));
        let v4 = Vec::from_iter(v4.lines().rfind(|line| line.starts_with("Udp:")).unwrap().split(' '));
        let v6 = v6.lines().filter(|line| line.starts_with("Udp6") && line.contains("Datagrams"));
        let counts = v6.filter_map(|line| line.split_whitespace().last()).chain([v4[1], v4[4]]);
        counts.map(|count| count.parse::<u64>().unwrap()).sum()
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

pub struct Network {
    pub gate: Namespace,
    pub players: Namespace,
}

impl Network {
    /// The gate's `card` has two queues. None if the test must be skipped, which it says past the capture of output.
    pub fn new() -> Option<Network> {
        let needs =
            CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN | CapabilitySet::NET_RAW | CapabilitySet::BPF;
        let may = capabilities(None).unwrap().effective.contains(needs);
        let Some((gate, players)) = may.then(|| Namespace::new().zip(Namespace::new())).flatten() else {
            writeln!(stderr(), "SKIPPED: a test of XDP needs root, `unshare` and `ip`, to make a veth pair")
                .unwrap();
            return None;
        };
        let queues = "numtxqueues 2 numrxqueues 2";
        gate.ip(&format!(
            "link add card {queues} type veth peer name router {queues} netns {}
             link set card up
             address add 10.61.1.2/24 dev card
             address add fd77::2/64 dev card nodad
             route add default via 10.61.1.1
             route add default via fd77::1",
            players.0.id()
        ));
        players.ip("link set router up
             address add 10.61.1.1/24 dev router
             address add fd77::1/64 dev router nodad
             address add 10.78.0.1/32 dev lo
             address add fd78::1/128 dev lo");
        Some(Network { gate, players })
    }
}
