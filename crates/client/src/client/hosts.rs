//! The hosts to which a player may show their ticket.
//!
//! A gate names the player's partner, and a thief who has that gate's key could name a host of their own, for which
//! any authority would sign. So the login service has the last word: the partner's host must be on its list of gates.

use quayside_transport::Trust;

#[derive(Debug)]
pub enum Hosts {
    /// The certificate is pinned, so only a gate can finish a handshake.
    Any,
    /// Each is a host, or `.domain` for all under that.
    Listed(Vec<String>),
}

/// An entry such as `*.gates.example.com` allows hosts, and is not itself a gate.
pub fn is_pattern(gate: &str) -> bool {
    gate.starts_with("*.")
}

impl Hosts {
    pub fn new(gates: &[impl AsRef<str>], trust: &Trust) -> Hosts {
        let entry =
            |gate: &str| if is_pattern(gate) { Some(gate[1..].to_ascii_lowercase()) } else { host(gate) };
        match trust {
            Trust::Pinned(_) => Hosts::Any,
            Trust::Authorities | Trust::PinnedOrAuthorities(_) => {
                Hosts::Listed(gates.iter().filter_map(|gate| entry(gate.as_ref())).collect())
            }
        }
    }

    /// Any port will do, as a certificate names none.
    pub fn allow(&self, address: &str) -> bool {
        let Hosts::Listed(entries) = self else { return true };
        let Some(host) = host(address) else { return false };
        entries
            .iter()
            .any(|entry| if entry.starts_with('.') { host.ends_with(entry) } else { host == *entry })
    }
}

/// None unless the address is plainly `host:port`, which no parser could read in another way.
fn host(address: &str) -> Option<String> {
    let (host, port) = address.rsplit_once(':')?;
    let is_made_of = |text: &str, is_fit: fn(char) -> bool| !text.is_empty() && text.chars().all(is_fit);
    let is_plain = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(ipv6) => is_made_of(ipv6, |it| it.is_ascii_hexdigit() || ":.".contains(it)),
        None => {
            !host.starts_with('.') && is_made_of(host, |it| it.is_ascii_alphanumeric() || "_-.".contains(it))
        }
    };
    (is_plain && is_made_of(port, |it| it.is_ascii_digit())).then(|| host.to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_allowed_only_by_its_own_name_or_by_a_pattern() {
        let mut lines = include_str!("tests/hosts.txt").lines().skip(1);
        let hosts = Hosts::new(&Vec::from_iter(lines.next().unwrap().split(' ')), &Trust::Authorities);
        for (may, address) in lines.map(|line| line.split_once(' ').unwrap()) {
            assert_eq!(hosts.allow(address), may == "yes", "{address}");
        }
    }
}
