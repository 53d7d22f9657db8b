//! Taking a port.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

use mio::net::TcpListener;
use socket2::{Domain, Socket, Type};

use crate::{Misuse, misuse};

/// Every part may call at once, when this one has come back.
const CALLERS_WAITING: i32 = 4096;
/// Names the interface for inner ports, where a part's host name does not: behind NAT, or in a new pod.
const LISTEN: &str = "QUAYSIDE_LISTEN";

/// What to bind in order to be reached by players at `address`. What a host name stands for may differ from
/// outside, so for one of those it is every interface.
pub fn bind_address(address: &str) -> Result<SocketAddr, Misuse> {
    let by_name = || {
        let (host, port) = address.rsplit_once(':')?;
        let interface = if host == "localhost" { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Some(SocketAddr::from((interface, port.parse().ok()?)))
    };
    address.parse().ok().or_else(by_name).ok_or_else(|| misuse!("write `{address}` as host:port"))
}

/// Takes an inner port, on the one interface that `address` stands for. `setting` names the key that it came from.
pub fn listen(address: &str, setting: &str) -> Result<TcpListener, Misuse> {
    let local = inner_address(address, setting)?;
    let listener = bind(local).map_err(|error| match error.kind() {
        io::ErrorKind::AddrNotAvailable => {
            misuse!("{} is no address of this machine; {}", local.ip(), advice(setting))
        }
        _ => misuse!("cannot listen on {address}: {error}; stop whatever has that port, or change {setting}"),
    })?;
    Ok(TcpListener::from_std(listener))
}

fn inner_address(address: &str, setting: &str) -> Result<SocketAddr, Misuse> {
    if let Ok(interface) = std::env::var(LISTEN) {
        let interface: IpAddr = interface.parse().map_err(|_| misuse!("make {LISTEN} an IP address"))?;
        return Ok(SocketAddr::new(interface, bind_address(address)?.port()));
    }
    let found = address.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    let found = found.ok_or_else(|| misuse!("cannot look up {address}; {}", advice(setting)))?;
    if found.ip().is_loopback() && bind_address(address)?.ip().is_unspecified() {
        tracing::warn!(
            "here {address} stands for {found}, which no other machine can reach; {}",
            advice(setting)
        );
    }
    Ok(found)
}

fn advice(setting: &str) -> String {
    format!("change {setting}, or set {LISTEN} to this machine's address on the inner network")
}

fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(CALLERS_WAITING)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inner_port_with_a_host_name_listens_only_where_that_name_leads() {
        // No IP address to the parser, but the resolver knows it without asking anyone.
        assert_eq!(listen("127.1:0", "").unwrap().local_addr().unwrap().ip(), Ipv4Addr::LOCALHOST);
    }
}
