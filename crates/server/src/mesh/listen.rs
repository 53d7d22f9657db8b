//! Taking a port.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use mio::net::TcpListener;
use socket2::{Domain, Socket, Type};

use crate::{Misuse, misuse};

/// Every part may call at once, when this one has come back.
const CALLERS_WAITING: i32 = 4096;

/// What to bind in order to be reached at `address`. What a host name stands for may differ from outside,
/// so for one of those it is every interface.
pub fn bind_address(address: &str) -> Result<SocketAddr, Misuse> {
    let by_name = || {
        let (host, port) = address.rsplit_once(':')?;
        let interface = if host == "localhost" { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Some(SocketAddr::from((interface, port.parse().ok()?)))
    };
    address.parse().ok().or_else(by_name).ok_or_else(|| misuse!("write `{address}` as host:port"))
}

/// `setting` names the key that the address came from.
pub fn listen(address: &str, setting: &str) -> Result<TcpListener, Misuse> {
    let listener = listen_blocking(address, setting)?;
    listener.set_nonblocking(true).expect("a socket can be made non-blocking");
    Ok(TcpListener::from_std(listener))
}

pub fn listen_blocking(address: &str, setting: &str) -> Result<std::net::TcpListener, Misuse> {
    bind(bind_address(address)?).map_err(|error| {
        misuse!("cannot listen on {address}: {error}; stop whatever has that port, or change {setting}")
    })
}

fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(CALLERS_WAITING)?;
    Ok(socket.into())
}
