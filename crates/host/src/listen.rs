//! Where a part listens, in order to be reached at the addresses of the cluster's file.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};

use socket2::{Domain, Socket, Type};

use crate::config::address;
use crate::{Misuse, misuse};

/// Every part may call at once, when this one has come back.
const CALLERS_WAITING: i32 = 4096;
/// Names the interfaces for inner ports, where a part's host name does not: behind NAT, or in a new pod.
const LISTEN: &str = "QUAYSIDE_LISTEN";
const EVERY_INTERFACE: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::UNSPECIFIED), IpAddr::V6(Ipv6Addr::UNSPECIFIED)];
const LOOPBACK: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// The interfaces and port at which a gate takes the players who dial `public`. `mapped` is its `listen.public`.
///
/// What a name stands for may differ from outside, and a cloud translates its public addresses. So for anything but
/// one of this machine's own addresses, it is every interface.
pub fn public(public: &str, mapped: &Option<String>) -> Result<(Vec<IpAddr>, u16), Misuse> {
    let (host, port) = split(mapped.as_deref().unwrap_or(public))?;
    let own = |interfaces: &[IpAddr]| {
        Vec::from_iter(interfaces.iter().copied().filter(|&interface| is_own((interface, 0).into())))
    };
    match own(&interfaces(host).unwrap_or_default()) {
        found if !found.is_empty() => Ok((found, port)),
        _ if mapped.is_some() || is_meant_for_loopback(host) => {
            Err(misuse!("{host} is no address of this machine"))
        }
        _ => Ok((own(&EVERY_INTERFACE), port)),
    }
}

/// Takes an inner port, on each of this machine's interfaces that `address` stands for. `setting` names the key that it
/// came from, and `mapped` is the same key under `listen`.
pub fn inner(address: &str, mapped: &Option<String>, setting: &str) -> Result<Vec<TcpListener>, Misuse> {
    bind_own(&inner_addresses(address, mapped, setting)?, setting)
}

/// Fails if this program lacks the privilege to listen on that port, which may be in use. Linux checks the privilege first.
pub fn check_may_take(address: &str) -> Result<(), Misuse> {
    let (_, port) = split(address)?;
    // A socket that shares its port with nobody, so that it cannot take packets from a running gate.
    match UdpSocket::bind((Ipv4Addr::LOCALHOST, port)) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(misuse!(
            "this program may not listen on port {port}, as a copy of a file loses its capabilities. On this machine run \
             `setcap cap_net_bind_service=+ep {}`, and try again",
            std::env::current_exe().unwrap_or_default().display()
        )),
        _ => Ok(()),
    }
}

/// Where this machine reaches an inner port of its own, which a NAT may not let it do at `address`.
pub fn from_here(address: &str, mapped: &Option<String>) -> Result<String, Misuse> {
    let own = inner_addresses(address, mapped, "that address")?.into_iter().find(|&address| is_own(address));
    Ok(own.map_or(address.into(), |own| dialled_at(own.ip(), own.port()).to_string()))
}

/// Where this machine reaches what listens on an interface.
pub fn dialled_at(interface: IpAddr, port: u16) -> SocketAddr {
    let is_every = interface.is_unspecified();
    SocketAddr::new(if is_every { LOOPBACK[usize::from(interface.is_ipv6())] } else { interface }, port)
}

fn inner_addresses(address: &str, mapped: &Option<String>, setting: &str) -> Result<Vec<SocketAddr>, Misuse> {
    let (host, port) = split(mapped.as_deref().unwrap_or(address))?;
    let named =
        mapped.as_ref().map(|_| host.into()).or(std::env::var(LISTEN).ok().filter(|it| !it.is_empty()));
    let Some(named) = named else {
        let found = address::resolve(address)
            .map_err(|_| misuse!("cannot look up {address}; {}", advice(setting)))?;
        if found.iter().all(|it| it.ip().is_loopback()) && !is_meant_for_loopback(host) {
            tracing::warn!(
                "here {address} stands for loopback, which no other machine can reach; {}",
                advice(setting)
            );
        }
        return Ok(found);
    };
    let interfaces: Option<Vec<_>> = named.trim_matches(',').split(',').map(interfaces).collect();
    let interfaces =
        interfaces.ok_or_else(|| misuse!("make {LISTEN} an IP address, or several with commas"))?;
    Ok(interfaces.concat().into_iter().map(|interface| (interface, port).into()).collect())
}

/// None for a name that would have to be looked up.
fn interfaces(host: &str) -> Option<Vec<IpAddr>> {
    match host.trim().trim_matches(['[', ']']) {
        "::" => Some(EVERY_INTERFACE.into()),
        _ if host.is_empty() => Some(EVERY_INTERFACE.into()),
        host if host.eq_ignore_ascii_case("localhost") => Some(LOOPBACK.into()),
        host => Some(vec![host.parse().ok()?]),
    }
}

pub fn is_meant_for_loopback(host: &str) -> bool {
    interfaces(host).is_some_and(|all| all[0].is_loopback())
}

/// Also false for any IPv6 address, where the kernel has no IPv6.
fn is_own(mut address: SocketAddr) -> bool {
    address.set_port(0);
    UdpSocket::bind(address).is_ok()
}

fn bind_own(addresses: &[SocketAddr], setting: &str) -> Result<Vec<TcpListener>, Misuse> {
    let listen = |address| {
        bind(address).map_err(|error| {
            misuse!("cannot listen on {address}: {error}; stop whatever has that port, or change {setting}")
        })
    };
    let own = addresses.iter().copied().filter(|&address| is_own(address));
    let listeners = own.map(listen).collect::<Result<Vec<_>, _>>()?;
    if listeners.is_empty() {
        let all = Vec::from_iter(addresses.iter().map(|it| it.ip().to_string()));
        return Err(misuse!("{} is no address of this machine; {}", all.join(" or "), advice(setting)));
    }
    Ok(listeners)
}

fn split(address: &str) -> Result<(&str, u16), Misuse> {
    address::split(address).ok_or_else(|| misuse!("write `{address}` as host:port"))
}

fn advice(setting: &str) -> String {
    format!("change {setting}, or set {LISTEN} to this machine's address on the inner network")
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        socket.set_only_v6(true)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(CALLERS_WAITING)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bound(listeners: Result<Vec<TcpListener>, Misuse>) -> Vec<IpAddr> {
        listeners.unwrap().iter().map(|it| it.local_addr().unwrap().ip()).collect()
    }

    #[test]
    fn an_inner_port_with_a_host_name_listens_only_where_that_name_leads() {
        // No IP address to the parser, but the resolver knows it without asking anyone.
        assert_eq!(bound(inner("127.1:0", &None, "")), [Ipv4Addr::LOCALHOST]);
    }

    #[test]
    fn an_inner_port_listens_at_each_address_of_its_name_that_this_machine_has() {
        let addresses = ["203.0.113.9:0", "127.0.0.1:0", "[::1]:0"].map(|it| it.parse().unwrap());
        assert_eq!(bound(bind_own(&addresses, "")), LOOPBACK);
        assert!(bind_own(&addresses[..1], "").unwrap_err().to_string().contains(LISTEN));
        assert_eq!(bound(inner("203.0.113.9:1", &Some(":0".into()), "")), EVERY_INTERFACE);
    }

    #[test]
    fn a_gate_listens_everywhere_unless_its_address_is_one_of_the_machines_own() {
        for address in ["gate.example.com:443", "203.0.113.9:443", "[2001:db8::9]:443", "[::]:443"] {
            assert_eq!(public(address, &None).unwrap(), (EVERY_INTERFACE.into(), 443));
        }
        assert_eq!(public("localhost:443", &None).unwrap().0, LOOPBACK);
        assert_eq!(public("[::1]:443", &None).unwrap().0, [Ipv6Addr::LOCALHOST]);

        let mapped = |local: &str| public("203.0.113.9:443", &Some(local.into()));
        assert_eq!(mapped(":7443").unwrap(), (EVERY_INTERFACE.into(), 7443));
        assert_eq!(mapped("127.0.0.1:7443").unwrap(), (LOOPBACK[..1].into(), 7443));
        assert!(mapped("203.0.113.9:7443").is_err());
    }
}
