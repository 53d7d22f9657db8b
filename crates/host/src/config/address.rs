//! Addresses, as `host:port`. A host is a name or an IP address, in brackets if that is IPv6.

use std::io;
use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};

/// The host comes without its brackets.
pub fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((unbracketed(host), port.parse().ok()?))
}

pub fn join(host: &str, port: impl std::fmt::Display) -> String {
    let host = unbracketed(host);
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// One of a list of hosts that a person has typed.
pub fn read_host(typed: &str) -> Result<String, String> {
    let host = unbracketed(typed.trim());
    let is_name =
        !host.is_empty() && host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
    let without_interface = host.split_once('%').map_or(host, |(address, _)| address);
    if is_name || without_interface.parse::<Ipv6Addr>().is_ok() {
        Ok(host.into())
    } else {
        Err("write a host's name in ASCII, or its IP address, with no scheme or port".into())
    }
}

/// Every address that it stands for, those of IPv4 first. It may block.
pub fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    let mut all = Vec::from_iter(split(address).ok_or(io::ErrorKind::InvalidInput)?.to_socket_addrs()?);
    all.sort();
    all.dedup();
    Ok(all)
}

fn unbracketed(host: &str) -> &str {
    host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_typed_host_becomes_an_address_that_clients_can_dial() {
        let address = |typed| read_host(typed).map(|host| join(&host, 7400));
        for typed in ["fd00::1", "[fd00::1]", " fd00::1"] {
            assert_eq!(address(typed).unwrap(), "[fd00::1]:7400");
        }
        assert_eq!(address(" a.internal ").unwrap(), "a.internal:7400");
        for typed in ["", "a.internal:22", "10.0.0.1:22", "[fd00::1]:22", "https://a", "root@a", "a b"] {
            assert!(address(typed).is_err(), "{typed}");
        }
    }
}
