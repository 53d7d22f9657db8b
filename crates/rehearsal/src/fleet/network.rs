//! The kernel's counts of what a machine has sent, and of what went wrong.

use std::fs;
use std::time::Duration;

use crate::manifest::Network;

/// Since the machine started. Zero where the system does not say.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counters {
    bytes: u64,
    packets: u64,
    resent: u64,
    dropped: u64,
}

impl Counters {
    pub fn read() -> Counters {
        let [interfaces, protocols] =
            ["dev", "snmp"].map(|name| fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default());
        Counters::parse(&interfaces, &protocols)
    }

    fn parse(interfaces: &str, protocols: &str) -> Counters {
        let sent = |line: &str| {
            let (_, counts) = line.split_once(':').filter(|(name, _)| name.trim() != "lo")?;
            let mut counts = counts.split_whitespace().skip(8).map(|count| count.parse::<u64>().ok());
            counts.next()?.zip(counts.next()?)
        };
        // By the busiest interface alone, since a tunnel shows the same traffic twice.
        let (bytes, packets) = interfaces.lines().filter_map(sent).max().unwrap_or_default();
        let count = |protocol: &str, name: &str| {
            let mut rows =
                protocols.lines().filter_map(|line| line.strip_prefix(protocol)).map(str::split_whitespace);
            rows.next()?.zip(rows.next()?).find(|&(heading, _)| heading == name)?.1.parse::<u64>().ok()
        };
        let dropped = ["InErrors", "SndbufErrors"].iter().filter_map(|name| count("Udp:", name)).sum();
        Counters { bytes, packets, resent: count("Tcp:", "RetransSegs").unwrap_or(0), dropped }
    }

    pub fn since(self, before: Counters, span: Duration) -> Network {
        let rate = |count: fn(Counters) -> u64| {
            count(self).saturating_sub(count(before)) as f64 / span.as_secs_f64()
        };
        Network {
            packets: rate(|it| it.packets),
            bytes: rate(|it| it.bytes),
            tcp_segments_resent: rate(|it| it.resent),
            udp_datagrams_dropped: rate(|it| it.dropped),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traffic_is_that_of_the_busiest_interface_but_loopback() {
        let interfaces = "Inter-| Receive\n face |bytes\n  lo: 9 9 0 0 0 0 0 0 9000 90\neth0:1 1 0 0 0 0 0 0 700 7\ntun0: 1 1 0 0 0 0 0 0 600 6";
        let protocols = "Tcp: OutSegs RetransSegs\nTcp: 50 3\nUdp: InErrors SndbufErrors\nUdp: 4 1\nUdpLite: InErrors\nUdpLite: 8";
        assert_eq!(
            Counters::parse(interfaces, protocols),
            Counters { bytes: 700, packets: 7, resent: 3, dropped: 5 }
        );
    }
}
