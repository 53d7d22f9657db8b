//! The connections that no ticket pays for: those that have yet to show one, and those that are closing.
//!
//! They are few, none stays long, and no network can take all of their places (P11).

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use slotmap::DefaultKey;

use crate::Ending;

/// For each transport. One network alone gets 2,048 of them.
const PLACES: usize = 2_560;
/// What they may all have sent, or left unread, together. Honest handshakes in every place come to a third.
const MOST_BYTES: usize = 32 << 20;
/// Time for two handshakes and a hello over the longest path, with a packet lost in each.
const PATIENCE: Duration = Duration::from_secs(6);
/// When their network has no more places. Otherwise a few hundred idlers a second could keep it out.
const PATIENCE_WHEN_CROWDED: Duration = Duration::from_millis(1_500);
/// Likewise, for one whose hello is overdue. It covers a lost packet, or a wait for the ticket's check.
const GRACE_WHEN_CROWDED: Duration = Duration::from_millis(400);

/// The network that an address is in: an IPv4 /24 or an IPv6 /48, which is what one customer can get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix(pub u64);

impl From<SocketAddr> for Prefix {
    fn from(address: SocketAddr) -> Prefix {
        match address.ip().to_canonical() {
            IpAddr::V4(ip) => Prefix(u64::from(ip.to_bits() >> 8)),
            IpAddr::V6(ip) => Prefix((1 << 48) | (ip.to_bits() >> 80) as u64),
        }
    }
}

/// Whether one who `holds` some of the `taken` places may have another.
///
/// The limit is four times what is still free, as in a switch's shared buffer (Choudhury and Hahne's dynamic
/// thresholds). So a campus that is alone gets four fifths, and the greedy always leave room for a newcomer.
pub fn is_fair_to_add(holds: usize, taken: usize, places: usize) -> bool {
    holds < 4 * places.saturating_sub(taken)
}

/// How a stranger's connection is.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    pub is_closing: bool,
    /// When an honest peer would have spoken, unless it is in the middle of a handshake.
    pub should_speak_by: Option<Instant>,
    /// The memory that it may be holding, beyond what every connection does.
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Close it in good order.
    Dismiss,
    /// Free its memory now.
    Evict,
}

impl Verdict {
    pub fn ending(self) -> Ending {
        Ending::because("no valid ticket was shown in time")
    }
}

#[derive(Debug, Default)]
pub struct Strangers {
    /// With when each became one.
    members: BTreeMap<DefaultKey, (Instant, Prefix)>,
    counts: BTreeMap<Prefix, usize>,
}

impl Strangers {
    pub fn enter(&mut self, now: Instant, key: DefaultKey, prefix: Prefix) {
        self.members.entry(key).or_insert_with(|| {
            *self.counts.entry(prefix).or_default() += 1;
            (now, prefix)
        });
    }

    pub fn leave(&mut self, key: DefaultKey) {
        let Some((_, prefix)) = self.members.remove(&key) else { return };
        let count = self.counts.get_mut(&prefix).expect("every member is counted");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&prefix);
        }
    }

    pub fn count(&self) -> usize {
        self.members.len()
    }

    pub fn has_room_for(&self, prefix: Prefix) -> bool {
        is_fair_to_add(self.counts.get(&prefix).copied().unwrap_or(0), self.count(), PLACES)
    }

    /// Says who must go. They stay members until they [`Strangers::leave`].
    pub fn review(
        &self,
        now: Instant,
        standing: impl Fn(DefaultKey) -> Standing,
    ) -> Vec<(DefaultKey, Verdict)> {
        let (mut verdicts, mut staying) = (Vec::new(), Vec::new());
        for (&key, &(since, prefix)) in &self.members {
            let Standing { is_closing, should_speak_by, bytes } = standing(key);
            let is_dawdling = now >= since + PATIENCE_WHEN_CROWDED
                || should_speak_by.is_some_and(|due| now >= due + GRACE_WHEN_CROWDED);
            if (is_closing || is_dawdling) && !self.has_room_for(prefix) {
                verdicts.push((key, Verdict::Evict));
                continue;
            }
            verdicts.extend((!is_closing && now >= since + PATIENCE).then_some((key, Verdict::Dismiss)));
            staying.push((bytes, key));
        }
        let mut bytes: usize = staying.iter().map(|&(bytes, _)| bytes).sum();
        if bytes > MOST_BYTES {
            staying.sort_unstable();
        }
        while let Some((heaviest, key)) = staying.pop_if(|_| bytes > MOST_BYTES) {
            bytes -= heaviest;
            verdicts.push((key, Verdict::Evict));
        }
        verdicts
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    const QUIET: Standing = Standing { is_closing: false, should_speak_by: None, bytes: 0 };

    /// Each network in turn takes all the places that it can. Returns how many each got.
    fn fill(strangers: &mut Strangers, now: Instant, networks: u64) -> Vec<usize> {
        let mut keys = SlotMap::new();
        let mut take = |prefix| {
            let mut enter =
                || strangers.has_room_for(prefix).then(|| strangers.enter(now, keys.insert(()), prefix));
            std::iter::from_fn(&mut enter).count()
        };
        (0..networks).map(|network| take(Prefix(network))).collect()
    }

    #[test]
    fn a_campus_gets_most_of_the_places_and_cannot_keep_others_out() {
        assert_eq!(fill(&mut Strangers::default(), Instant::now(), 3), [2_048, 410, 82]);
    }

    #[test]
    fn those_who_have_sent_most_are_evicted_first() {
        let (now, mut strangers) = (Instant::now(), Strangers::default());
        let mut sent = SlotMap::new();
        for bytes in [4 << 10, 1 << 20].repeat(100) {
            strangers.enter(now, sent.insert(bytes), Prefix(0));
        }
        let verdicts = strangers.review(now, |key| Standing { bytes: sent[key], ..QUIET });
        assert_eq!(verdicts.len(), 69);
        assert!(verdicts.iter().all(|&(key, verdict)| sent[key] == 1 << 20 && verdict == Verdict::Evict));
    }

    #[test]
    fn addresses_of_one_customer_are_one_network() {
        let prefix = |address: &str| Prefix::from(address.parse::<SocketAddr>().unwrap());
        assert_eq!(prefix("192.0.2.1:1"), prefix("[::ffff:192.0.2.200]:2"));
        assert_ne!(prefix("192.0.2.1:1"), prefix("192.0.3.1:1"));
        assert_eq!(prefix("[2001:db8:1:1::1]:1"), prefix("[2001:db8:1:ffff::2]:1"));
        assert_ne!(prefix("[2001:db8:1::1]:1"), prefix("[2001:db8:2::1]:1"));
    }
}
