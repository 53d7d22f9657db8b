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
/// Closing thousands in one turn would keep the players waiting.
const MOST_SENT_AWAY_AT_ONCE: usize = 64;

/// A network may waste one handshake in this long, on a connection that never shows a ticket, and 2,048 at once.
const WASTE_EVERY: Duration = Duration::from_millis(10);
const MOST_WASTE: Duration = WASTE_EVERY.saturating_mul(2_048);
/// All the networks that waste more share one handshake in this long, which is about a tenth of a thread.
const WASTEFUL_ENTER_EVERY: Duration = Duration::from_micros(2_500);
const WASTEFUL_BURST: Duration = Duration::from_millis(12);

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

#[derive(Clone, Copy, Debug)]
struct Member {
    since: Instant,
    prefix: Prefix,
    /// It is only closing.
    had_ticket: bool,
}

#[derive(Debug, Default)]
pub struct Strangers {
    members: BTreeMap<DefaultKey, Member>,
    counts: BTreeMap<Prefix, usize>,
    /// When each network will have made up for the handshakes that it has wasted.
    debts: BTreeMap<Prefix, Instant>,
    /// The wasteful have had their handshakes up to this moment.
    wasteful_served_until: Option<Instant>,
    /// Where each is an open file.
    pub most_files: Option<usize>,
}

impl Strangers {
    pub fn may_enter(&self, now: Instant, prefix: Prefix) -> bool {
        let is_paced = self.wasteful_served_until.is_some_and(|until| until > now + WASTEFUL_BURST);
        self.has_room_for(prefix) && !(is_paced && self.is_wasteful(now, prefix))
    }

    /// Its handshake begins.
    pub fn enter(&mut self, now: Instant, key: DefaultKey, prefix: Prefix) {
        if self.is_wasteful(now, prefix) {
            let until = self.wasteful_served_until.map_or(now, |until| until.max(now));
            self.wasteful_served_until = Some(until + WASTEFUL_ENTER_EVERY);
        }
        self.add(key, Member { since: now, prefix, had_ticket: false });
    }

    pub fn note_closing(&mut self, now: Instant, key: DefaultKey, prefix: Prefix) {
        self.add(key, Member { since: now, prefix, had_ticket: true });
    }

    pub fn note_ticket(&mut self, key: DefaultKey) {
        self.remove(key);
    }

    /// Its connection is gone.
    pub fn leave(&mut self, now: Instant, key: DefaultKey) {
        if let Some(Member { prefix, had_ticket: false, .. }) = self.remove(key) {
            let paid_at = self.debts.entry(prefix).or_insert(now);
            // However long a flood has lasted, it is forgiven within as long as it could be borne.
            *paid_at = ((*paid_at).max(now) + WASTE_EVERY).min(now + 2 * MOST_WASTE);
        }
    }

    fn add(&mut self, key: DefaultKey, member: Member) {
        self.members.entry(key).or_insert_with(|| {
            *self.counts.entry(member.prefix).or_default() += 1;
            member
        });
    }

    fn remove(&mut self, key: DefaultKey) -> Option<Member> {
        let member = self.members.remove(&key)?;
        let count = self.counts.get_mut(&member.prefix).expect("every member is counted");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&member.prefix);
        }
        Some(member)
    }

    fn is_wasteful(&self, now: Instant, prefix: Prefix) -> bool {
        self.debts.get(&prefix).is_some_and(|&paid_at| paid_at > now + MOST_WASTE)
    }

    pub fn count(&self) -> usize {
        self.members.len()
    }

    fn has_room_for(&self, prefix: Prefix) -> bool {
        let places = self.most_files.map_or(PLACES, |files| files.min(PLACES));
        is_fair_to_add(self.counts.get(&prefix).copied().unwrap_or(0), self.count(), places)
    }

    /// Says who must go. They stay members until they [`Strangers::leave`].
    pub fn review(
        &mut self,
        now: Instant,
        standing: impl Fn(DefaultKey) -> Standing,
    ) -> Vec<(DefaultKey, Verdict)> {
        self.debts.retain(|_, paid_at| *paid_at > now);
        let (mut verdicts, mut staying) = (Vec::new(), Vec::new());
        for (&key, &Member { since, prefix, .. }) in &self.members {
            let Standing { is_closing, should_speak_by, bytes } = standing(key);
            let is_dawdling = now >= since + PATIENCE_WHEN_CROWDED
                || should_speak_by.is_some_and(|due| now >= due + GRACE_WHEN_CROWDED);
            if (is_closing || is_dawdling)
                && !self.has_room_for(prefix)
                && verdicts.len() < MOST_SENT_AWAY_AT_ONCE
            {
                verdicts.push((key, Verdict::Evict));
                continue;
            }
            let is_overdue = !is_closing && now >= since + PATIENCE;
            verdicts.extend(
                (is_overdue && verdicts.len() < MOST_SENT_AWAY_AT_ONCE).then_some((key, Verdict::Dismiss)),
            );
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
    fn a_network_is_slowed_only_if_its_handshakes_lead_to_no_ticket() {
        let (start, mut strangers, mut keys) = (Instant::now(), Strangers::default(), SlotMap::new());
        let (campus, flood, mut entered) = (Prefix(0), Prefix(1), [0; 2]);
        for now in (0..20_000).map(|nth| start + Duration::from_micros(200) * nth) {
            for prefix in [campus, flood] {
                if strangers.may_enter(now, prefix) {
                    let key = keys.insert(());
                    strangers.enter(now, key, prefix);
                    entered[prefix.0 as usize] += 1;
                    if prefix == campus {
                        strangers.note_ticket(key);
                        strangers.note_closing(now, key, prefix);
                    }
                    strangers.leave(now, key);
                }
            }
        }
        assert_eq!(entered[0], 20_000);
        assert!((3_000..4_000).contains(&entered[1]), "{entered:?}");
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
