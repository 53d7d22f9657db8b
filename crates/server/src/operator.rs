//! What an operator can see of a running cluster, and do to it. It all goes through the parts' monitors, so
//! it takes the configuration file and the operator's token, and no place among the parts.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_cluster::protocol::calls::{CallError, venue_version};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::history::Link;
use quayside_cluster::protocol::message::{CheckpointPart, Survey};
use quayside_host::keys::access::{api_pass, viewer_token};
use quayside_host::{Config, Misuse, keys};
use quayside_store::feed::record::Record;
use quayside_wire::Time;
use quayside_world::{Block, TICKS_PER_SECOND, Tick, Venue, units};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::api::replies::{CurrentVenue, DoorsSet};
use crate::api::{ApiClient, is_unconfirmed};
use crate::ask::{Monitors, Refused};
use crate::monitor::{CLAIM_LASTS, OUT_OF_TOUCH, Status, StatusReport};
use crate::store_probe::STORE_ANSWERS_WITHIN;

/// A dead machine takes a time-out to find, so many parts are asked at once.
const ASKERS: usize = 16;
const SETTLES_WITHIN: Duration = Duration::from_secs(10);
/// For operators who have claimed parts at the same moment, to draw lots.
const RIVALS_SETTLE_WITHIN: Duration = Duration::from_secs(5);
/// For a part that is in touch, to come to the tick at which its peer was.
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(2);
const FAR_BEHIND_TICKS: u64 = 2 * TICKS_PER_SECOND;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const USUAL_HEIGHT_M: f64 = 1.2;

#[derive(Clone)]
pub struct Operator {
    pub config: Config,
    pub token: String,
    pub monitors: Monitors,
    pub api: ApiClient,
}

/// A change to the venue's blocks, in metres. They are numbered from 0. `was` is where the caller saw that block, as its
/// number may have gone to another since. `Restore` puts a removed block back whole, under the number that it had.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rebuild {
    Add { rect: Vec<f64>, height: Option<f64> },
    Move { block: usize, was: Option<Vec<f64>>, rect: Vec<f64> },
    Remove { block: usize, was: Option<Vec<f64>> },
    Restore { block: usize, rect: Vec<f64>, height: f64, underside: f64 },
}

impl Operator {
    pub fn new(config: Config) -> anyhow::Result<Operator> {
        Operator::with_token(keys::operator_token(&config)?, config)
    }

    pub(crate) fn with_token(token: String, mut config: Config) -> anyhow::Result<Operator> {
        if !config.spares.is_empty() {
            crate::whereabouts::catch_up(&mut config)?;
        }
        Ok(Operator {
            monitors: Monitors::new(&config)?,
            api: ApiClient::with_token(&config, &api_pass(&token))?,
            token,
            config,
        })
    }

    /// Puts a question to each part that has a monitor.
    pub fn ask_all<T: Send>(&self, question: impl Fn(Address) -> T + Sync) -> BTreeMap<Address, T> {
        let monitored = self.config.parts.iter().filter(|(_, post)| post.monitor.is_some());
        let parts = Vec::from_iter(monitored.map(|(&part, _)| part));
        let ask = |share: &[Address]| Vec::from_iter(share.iter().map(|&part| (part, question(part))));
        thread::scope(|scope| {
            let shares = parts.chunks(parts.len().div_ceil(ASKERS).max(1));
            let askers = Vec::from_iter(shares.map(|share| scope.spawn(|| ask(share))));
            askers.into_iter().flat_map(|asker| asker.join().expect("asking does not panic")).collect()
        })
    }

    pub fn status(&self, part: Address) -> anyhow::Result<Status> {
        Ok(serde_json::from_slice(&self.monitors.ask(part, &viewer_token(&self.token), "GET /status")?)?)
    }

    pub fn status_report(&self, part: Address, after: Time) -> anyhow::Result<StatusReport> {
        self.get(part, &format!("/diary?after={}", after.0))
    }

    /// Only the leading director has any.
    pub fn surveys(&self, director: Address) -> anyhow::Result<Vec<Survey>> {
        self.get(director, "/surveys")
    }

    pub fn checkpoint_parts(&self, archive: Address) -> anyhow::Result<Vec<CheckpointPart>> {
        self.get(archive, "/deposits")
    }

    /// Whether any archive that answers remembers storing that segment, with this link.
    pub fn has_stored(&self, segment: Tick, link: Link) -> bool {
        let ask = |archive| self.get(archive, &format!("/link?segment={}", segment.0));
        self.config.layout.archives().any(|archive| ask(archive).ok() == Some(Some(link)))
    }

    /// Has an archive that runs try to read its store, and gives why it cannot. One of an earlier release does not say.
    pub fn store_trouble(&self, archive: Address) -> Option<String> {
        let (token, began) = (viewer_token(&self.token), Instant::now());
        match self.monitors.ask_within(STORE_ANSWERS_WITHIN, archive, &token, "GET /store") {
            Ok(reply) => serde_json::from_slice(&reply).ok()?,
            Err(_) => (began.elapsed() >= STORE_ANSWERS_WITHIN).then(|| "it does not answer".into()),
        }
    }

    /// Has an archive make this cluster's branch the live one in its own copy of the history, which it must list for that.
    pub fn claim_copy(&self, archive: Address) -> anyhow::Result<()> {
        self.monitors.call_within(std::time::Duration::from_secs(60), archive, &self.token, "/claim-copy")
    }

    pub fn cluster_state_at(&self, part: Address) -> anyhow::Result<Arc<ClusterState>> {
        self.get::<Option<_>>(part, "/notice")?.context("the venue has not opened yet")
    }

    pub fn cluster_state(&self) -> anyhow::Result<Arc<ClusterState>> {
        Ok(self.best_informed()?.1)
    }

    /// Returns once the log holds it, with what a newcomer would now meet. Those who are inside stay, and can still reconnect.
    pub fn set_doors(&self, closed: bool) -> anyhow::Result<String> {
        let set: DoorsSet = self.api.call("PUT", "doors", &json!({ "closed": closed }).to_string())?;
        let unknown =
            "The call is confirmed, but the log has not said whether newcomers get in; see `operate doors`.";
        Ok(set.doors.map_or(unknown.into(), |doors| doors.words))
    }

    /// Takes back all access that calls have given: it dismisses every steward, and accepts only the tickets of
    /// keys/tickets.pub. Returns who was dismissed.
    pub fn revoke(&self) -> anyhow::Result<Vec<String>> {
        let (own, newer) = (keys::public_ticket_key(&self.config)?, self.newer_ticket_key()?);
        let keys = json!({ "keys": [newer.as_ref().unwrap_or(&own)] }).to_string();
        // All of it is put in force, even while nothing can be confirmed.
        let mut unconfirmed = None;
        let mut act = |method, path: &str, body| match self.api.call::<Record>(method, path, body) {
            Err(error) if is_unconfirmed(&error) => {
                unconfirmed = Some(error);
                Ok(())
            }
            outcome => outcome.map(drop),
        };
        act("PUT", "ticket-keys", &keys)?;
        let stewards: Vec<String> = self.api.call("GET", "stewards", "")?;
        for name in &stewards {
            act("DELETE", &format!("stewards/{name}"), "")?;
        }
        unconfirmed.map_or(Ok(()), Err)?;
        anyhow::ensure!(
            newer.is_none(),
            "every steward is dismissed. But your keys/tickets.pub was not in force, and may have been retired, so only \
             the machines' own is now accepted. If you mean yours, run `quayside operate ticket-keys keys/tickets.pub`"
        );
        Ok(stewards)
    }

    /// The machines' `tickets.pub`, if that is in force and the operator's is not. No call can change the machines' files, so
    /// that is no thief's doing: the operator's copy is from before a rotation, or has yet to be put in force.
    fn newer_ticket_key(&self) -> anyhow::Result<Option<String>> {
        let own = keys::public_ticket_key(&self.config)?;
        let replicas = self.config.layout.replicas_of(Group::Control);
        let theirs = Vec::from_iter(replicas.filter_map(|it| self.status(it).ok()?.ticket_key_in_file));
        if theirs.contains(&own) {
            return Ok(None);
        }
        let Ok(in_force) = self.api.call::<Vec<String>>("GET", "ticket-keys", "") else { return Ok(None) };
        let is_in_force = |pem: &String| {
            quayside_wire::TicketKey::from_pem(pem)
                .is_ok_and(|it| in_force.contains(&hex::encode(it.to_bytes())))
        };
        let is_newer = |pem: &String| !is_in_force(&own) && (in_force.is_empty() || is_in_force(pem));
        Ok(theirs.into_iter().find(is_newer))
    }

    /// As the log has it now, without its terrain, and its version.
    pub fn venue(&self) -> anyhow::Result<(Venue, String)> {
        let CurrentVenue { version, toml } = self.api.call("GET", "venue", "")?;
        Ok((Venue::from_toml("the venue", &toml)?, version))
    }

    /// Returns once the log holds it. If somebody else changes the venue meanwhile, a new block is added to theirs. Any
    /// other change is then refused, as the blocks' numbers may have moved.
    pub fn rebuild(&self, change: &Rebuild) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            let (old, version) = self.venue()?;
            let venue = change.applied_to(&old).map_err(Misuse)?;
            let outcome =
                self.api.call::<Record>("PUT", &format!("venue?version={version}"), &venue.to_toml());
            let Err(error) = outcome else { break };
            let was_beaten = error.downcast_ref().is_some_and(|it: &Refused| it.status == 412);
            if !was_beaten || !matches!(change, Rebuild::Add { .. }) || began.elapsed() > SETTLES_WITHIN {
                return Err(error);
            }
        }
        // The console shows a director's cluster state.
        settle("the log has the change, but no director has heard", || {
            Ok(venue_version(&self.cluster_state()?.venue).to_string() == self.venue()?.1)
        })
    }

    /// The part hands its work over, and then idles. If it ended, whatever supervises it would start it again,
    /// and it would get its work back. Returns once a sim node is out of the assignment, or a leader is none.
    pub fn drain(&self, part: Address) -> anyhow::Result<()> {
        self.take_out(part, Deed::Drain)?;
        settle(&format!("{part} is draining, but nobody has taken its work yet"), || {
            let status = self.status(part)?;
            Ok(status.draining
                && match part {
                    Address::Sim(node) => {
                        self.cluster_state()?.assignment.lots().all(|(_, assigned)| !assigned.has(node))
                    }
                    _ => !status.leads,
                })
        })?;
        self.release(part);
        Ok(())
    }

    /// Like SIGTERM. Whatever supervises the part starts it again, which is also how a drain is ended.
    pub fn restart(&self, part: Address) -> anyhow::Result<()> {
        self.take_out(part, Deed::Restart)
    }

    fn take_out(&self, part: Address, deed: Deed) -> anyhow::Result<()> {
        self.make_way(part, deed)?;
        self.call(part, if deed == Deed::Drain { "/drain" } else { "/leave" })
    }

    fn call(&self, part: Address, path: &str) -> anyhow::Result<()> {
        self.monitors.call(part, &self.token, path).with_context(|| format!("{part} did not take the call"))
    }

    /// Refuses if the show would stop. Several operators may do this at once, so each first claims their part, and only
    /// then counts the others that nobody has claimed. Of any two, at least one sees the other's claim.
    pub(crate) fn make_way(&self, part: Address, deed: Deed) -> anyhow::Result<()> {
        self.config.post(part)?;
        let stranded = self.stranded_peers(part);
        let began = Instant::now();
        let claimed = loop {
            let claimed = Instant::now();
            self.call(part, "/claim")?;
            let peers = self.ask_peers(part);
            let in_touch = peers.iter().filter(|(other, _)| !stranded.contains(other));
            let all = Vec::from_iter(in_touch.filter_map(|(&other, status)| {
                Some((other, self.config.parts[&other].machine, status.as_ref()?))
            }));
            let can_spare = |counts| deed.can_spare(part, &all, counts, self.config.layout.replicas);
            if can_spare(|status| !status.going) {
                break claimed;
            }
            self.release(part);
            // One that has not answered may only be slow.
            let have_all_answered =
                peers.iter().all(|(&other, status)| status.is_some() || !are_peers(part, other));
            if (have_all_answered && !can_spare(|_| true)) || began.elapsed() > RIVALS_SETTLE_WITHIN {
                let why =
                    String::from_iter(stranded.iter().map(|other| format!(", and {other} is out of touch")));
                bail!(not_done(format!(
                    "too few other parts are ready to take over from {part}{why}; add or start one first, and see \
                     `quayside status`"
                )));
            }
            thread::sleep(LOOK_EVERY * fastrand::u32(1..6));
        };
        let words = if deed == Deed::Drain { "drain" } else { "restart" };
        // The call is made even if the log cannot record it, as it may be what mends the log.
        let note = json!({ "text": format!("{words} {part}") }).to_string();
        if let Err(error) = self.api.call::<Record>("POST", "notes", &note) {
            tracing::warn!("only the log file of {part} will record this call: {error:#}");
        }
        ensure!(
            claimed.elapsed() < CLAIM_LASTS - SETTLES_WITHIN,
            not_done("the other parts were too slow to answer; try again".into())
        );
        Ok(())
    }

    /// Of every part. Only its peers are asked, and it is one of them.
    fn ask_peers(&self, part: Address) -> BTreeMap<Address, Option<Status>> {
        self.ask_all(|other| are_peers(part, other).then(|| self.status(other).ok()).flatten())
    }

    /// Those that answer an operator and may call themselves ready, but could not take over, as they are cut off.
    fn stranded_peers(&self, part: Address) -> BTreeSet<Address> {
        if matches!(part, Address::Sim(_) | Address::Archive(_)) {
            self.wait_for_signs_of_touch(part);
        }
        let (Ok(own), began) = (self.status(part), Instant::now()) else { return BTreeSet::new() };
        loop {
            let (is_late, peers) = (began.elapsed() > CATCHES_UP_WITHIN, self.ask_peers(part));
            let stands_still = is_late && peers[&part].as_ref().is_some_and(|now| now.tick == own.tick);
            let others = peers.into_iter().filter_map(|(other, status)| Some((other, status?)));
            let stranded =
                others.filter(|(other, it)| *other != part && is_stranded(part, &own, it, stands_still));
            let stranded = BTreeSet::from_iter(stranded.map(|(other, _)| other));
            if is_late || stranded.is_empty() {
                return stranded;
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    /// A spare node has no ticks that would show it to be cut off. So this waits until the part and each of its peers has
    /// either been answered by a control replica from now on, or calls itself out of touch.
    fn wait_for_signs_of_touch(&self, part: Address) {
        let began = Instant::now();
        loop {
            let waited = began.elapsed();
            let peers = self.ask_peers(part);
            if waited > OUT_OF_TOUCH || !peers.values().flatten().any(|it| may_be_cut_off(it, waited)) {
                return;
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn release(&self, part: Address) {
        if let Err(error) = self.monitors.call(part, &self.token, "/release") {
            tracing::warn!("for half a minute {part} will not be counted on to take over: {error:#}");
        }
    }

    /// A director that is cut off has an old cluster state.
    fn best_informed(&self) -> anyhow::Result<(Address, Arc<ClusterState>)> {
        let answers =
            self.config.layout.directors().map(|part| anyhow::Ok((part, self.cluster_state_at(part)?)));
        let best =
            answers.max_by_key(|answer| answer.as_ref().ok().map(|(_, cluster_state)| cluster_state.version));
        best.expect("a layout has a director").context("no director tells how things stand")
    }

    fn get<T: DeserializeOwned>(&self, part: Address, path: &str) -> anyhow::Result<T> {
        let bytes = self.monitors.ask(part, &viewer_token(&self.token), &format!("GET {path}"))?;
        postcard::from_bytes(&bytes).context("its answer cannot be read; run the same build as the cluster")
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Deed {
    Drain,
    Restart,
}

impl Deed {
    /// Whether the show goes on with only those others that `counts`. `peers` are all that answered, the part among them.
    fn can_spare(self, part: Address, peers: &[Peer], counts: fn(&Status) -> bool, replicas: u8) -> bool {
        let Some(&(.., own)) = peers.iter().find(|&&(other, ..)| other == part) else { return false };
        let others = peers.iter().filter(|&&(other, _, status)| other != part && counts(status));
        if self == Deed::Restart && can_agree(peers.iter()) && !can_agree(others.clone()) {
            return false;
        }
        let others = others.filter(|(other, ..)| discriminant(other) == discriminant(&part));
        let others = others.map(|&(_, machine, status)| (machine, status));
        // A replica that has been drained still votes. One that has just started does not, until it has heard the others.
        // And commits would wait for one that is far behind.
        let votes = |it: &Status| it.healthy && !it.unproven && !it.catches_up && !it.disk_refuses;
        if let (Deed::Restart, Address::Log(..)) = (self, part) {
            return own.unproven || 2 * others.filter(|(_, status)| votes(status)).count() > replicas.into();
        }
        let machines =
            BTreeSet::from_iter(others.filter(|(_, status)| status.ready).map(|(machine, _)| machine));
        match (self, part) {
            // Every lot needs an owner, and an understudy on another machine.
            (Deed::Drain, Address::Sim(_)) => machines.len() >= 2,
            (Deed::Restart, Address::Archive(_)) => true,
            (Deed::Restart, _) if !own.ready => true,
            _ => !machines.is_empty(),
        }
    }
}

/// Whether [`Operator::restart`] could be done to a part, if all in the file were well.
pub fn has_a_stand_in(config: &Config, part: Address) -> bool {
    let well = Status { healthy: true, ready: true, ..Status::default() };
    let peers =
        config.parts.iter().filter(|(other, post)| are_peers(part, **other) && post.monitor.is_some());
    let peers = Vec::from_iter(peers.map(|(&other, post)| (other, post.machine, &well)));
    Deed::Restart.can_spare(part, &peers, |_| true, config.layout.replicas)
}

type Peer<'a> = (Address, MachineId, &'a Status);

/// A tick is final only when a sim node agrees with another, or with an archive, on another machine.
fn can_agree<'a>(parts: impl Iterator<Item = &'a Peer<'a>> + Clone) -> bool {
    let mut sims = parts.clone().filter(|(part, _, status)| matches!(part, Address::Sim(_)) && status.ready);
    let Some(&(_, first, _)) = sims.next() else { return false };
    let archives = parts.filter(|(part, _, status)| matches!(part, Address::Archive(_)) && status.healthy);
    sims.chain(archives).any(|&(_, machine, _)| machine != first)
}

/// Whether a peer is worse off than the part was, by `own`, a moment before. What ails the part too is no reason to keep
/// it, as a restart may be the cure. Nor are a few ticks, if the part `stands_still`, nor any if it has ticks only as it is given work.
fn is_stranded(part: Address, own: &Status, peer: &Status, stands_still: bool) -> bool {
    let is_cut_off = |it: &Status| it.out_of_touch || it.cut_off.is_some();
    let is_behind = match stands_still {
        true => peer.tick.is_some_and(|tick| Some(tick + FAR_BEHIND_TICKS) < own.tick),
        false => peer.tick < own.tick,
    };
    is_cut_off(peer) && !is_cut_off(own)
        || is_behind && !matches!(part, Address::Sim(_) | Address::Archive(_))
}

/// Whether it has not been answered in the time that an operator has `waited`, and does not yet say so.
fn may_be_cut_off(status: &Status, waited: Duration) -> bool {
    !status.out_of_touch && status.unanswered_ms.is_some_and(|ms| ms >= waited.as_secs_f64() * 1000.0)
}

fn are_peers(one: Address, other: Address) -> bool {
    match (one, other) {
        (Address::Sim(_) | Address::Archive(_), Address::Sim(_) | Address::Archive(_)) => true,
        (Address::Log(group, _), Address::Log(theirs, _)) => group == theirs,
        _ => discriminant(&one) == discriminant(&other),
    }
}

/// An error after which it is certain that nothing has changed.
fn not_done(words: String) -> Refused {
    Refused { status: 409, words }
}

pub fn is_not_done(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Refused| it.status == 409)
}

/// Tries until it is done. A part that does not answer may be back in a moment; one that refuses will again.
fn settle(otherwise: &str, mut is_done: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        let is_late = began.elapsed() > SETTLES_WITHIN;
        match is_done() {
            Ok(true) => return Ok(()),
            Err(error) if is_late || error.is::<Refused>() || error.is::<Misuse>() => return Err(error),
            _ if is_late => bail!("{otherwise}; see `quayside status`"),
            _ => thread::sleep(LOOK_EVERY),
        }
    }
}

impl Rebuild {
    fn applied_to(&self, old: &Venue) -> Result<Venue, String> {
        let mut venue = old.clone();
        let known = |block: usize, was: &Option<Vec<f64>>| match (old.blocks.get(block), was) {
            (None, Some(_)) => Err(CallError::VenueChanged.to_string()),
            (None, None) => {
                Err(format!("there is no block {block}: the venue has {}, numbered from 0", old.blocks.len()))
            }
            (Some(there), Some(was)) if there.rect != old.rect(was)? => {
                Err(CallError::VenueChanged.to_string())
            }
            _ => Ok(block),
        };
        match self {
            Rebuild::Add { rect, height } => {
                let height = units(height.unwrap_or(USUAL_HEIGHT_M));
                if height <= 0 {
                    return Err("a block's height must be above 0".into());
                }
                venue.blocks.push(Block { rect: old.rect(rect)?, height, underside: 0 });
            }
            Rebuild::Move { block, was, rect } => venue.blocks[known(*block, was)?].rect = old.rect(rect)?,
            Rebuild::Remove { block, was } => _ = venue.blocks.remove(known(*block, was)?),
            Rebuild::Restore { block, rect, height, underside } => venue.blocks.insert(
                old.blocks.len().min(*block),
                Block { rect: old.rect(rect)?, height: units(*height), underside: units(*underside) },
            ),
        }
        Venue::from_toml("", &venue.to_toml()).map_err(|error| error.problem)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each part is on the machine of its number. Those that are `going` have been claimed by other operators.
    fn may_restart(part: &str, running: &[&str], going: &[&str]) -> bool {
        let status = |going| Status { healthy: true, ready: true, going, ..Status::default() };
        let statuses = [status(false), status(true)];
        let peers = Vec::from_iter(running.iter().map(|name| {
            let machine = MachineId(name.rsplit_once('-').unwrap().1.parse().unwrap());
            (name.parse().unwrap(), machine, &statuses[usize::from(going.contains(name))])
        }));
        Deed::Restart.can_spare(part.parse().unwrap(), &peers, |status| !status.going, 3)
    }

    #[test]
    fn a_block_that_has_taken_the_number_of_the_one_that_was_picked_is_neither_moved_nor_removed() {
        let (venue, rect) = (Venue::plaza(), vec![1.0, 1.0, 2.0, 2.0]);
        let there = venue.blocks[0].rect;
        let there = [there.min.x, there.min.y, there.max.x, there.max.y].map(quayside_world::metres);
        for (was, is_done) in [(Some(there.to_vec()), true), (Some(rect.clone()), false)] {
            let moving = Rebuild::Move { block: 0, was: was.clone(), rect: rect.clone() };
            let done = [moving, Rebuild::Remove { block: 0, was }].map(|it| it.applied_to(&venue).is_ok());
            assert_eq!(done, [is_done; 2]);
        }
        let renumbered = Rebuild::Remove { block: 1, was: Some(there.to_vec()) };
        assert_eq!(renumbered.applied_to(&venue), Err(CallError::VenueChanged.to_string()));
    }

    #[test]
    fn a_removed_deck_is_restored_with_its_underside_and_its_number() {
        let text = "size = [40, 30]
            blocks = [{ rect = [0, 20, 40, 30], underside = 3.3, height = 3.6 }, { rect = [1, 1, 2, 2], height = 1 }]";
        let venue = Venue::from_toml("", text).unwrap();
        let without = Rebuild::Remove { block: 0, was: None }.applied_to(&venue).unwrap();
        let restore = |block, underside| {
            Rebuild::Restore { block, rect: vec![0.0, 20.0, 40.0, 30.0], height: 3.6, underside }
                .applied_to(&without)
        };
        assert_eq!(restore(0, 3.3).unwrap().blocks, venue.blocks);
        assert_eq!(restore(9, 3.3).unwrap().blocks.last(), venue.blocks.first());
        assert!(restore(0, 4.0).is_err());
    }

    #[test]
    fn no_restart_takes_away_the_second_machine_that_a_tick_needs() {
        let all = ["sim-0", "archive-0", "archive-1", "archive-2"];
        assert!(may_restart("archive-1", &all, &["archive-0"]));
        assert!(!may_restart("archive-1", &all, &["archive-2"]));
        assert!(!may_restart("archive-1", &all[..3], &[]));
        assert!(!may_restart("sim-1", &["sim-0", "sim-1", "archive-0"], &[]));
        assert!(may_restart("sim-0", &["sim-0", "sim-1", "archive-0"], &[]));
        assert!(!may_restart("sim-0", &all, &[]), "an archive is no sim node");
    }

    #[test]
    fn a_peer_whose_ticks_have_stopped_is_not_counted_on_unless_all_have() {
        let at = |tick| Status { tick: Some(Tick(tick)), ..Status::default() };
        let [replica, node] = ["shard0-0", "sim-0"].map(|name| name.parse().unwrap());
        assert!(is_stranded(replica, &at(9), &at(8), false) && !is_stranded(replica, &at(9), &at(9), false));
        assert!(!is_stranded(replica, &at(9), &at(8), true) && is_stranded(replica, &at(99), &at(8), true));
        assert!(!is_stranded(node, &at(9), &Status::default(), false), "a spare node steps nothing");
        let cut_off = Status { out_of_touch: true, ..at(9) };
        assert!(is_stranded(node, &at(9), &cut_off, true) && !is_stranded(node, &cut_off, &cut_off, true));
    }

    /// Bug 62. The peer was last answered 2 s ago, and is not yet `out_of_touch`.
    #[test]
    fn a_sim_node_that_has_just_been_cut_off_is_not_counted_on() {
        let unanswered = |ms| Status { unanswered_ms: Some(ms), ..Status::default() };
        let waited = Duration::from_millis(500);
        assert!(may_be_cut_off(&unanswered(2000.0), waited), "it is counted on");
        assert!(!may_be_cut_off(&unanswered(400.0), waited));
        assert!(!may_be_cut_off(&Status { out_of_touch: true, ..unanswered(3100.0) }, waited));
    }

    #[test]
    fn an_archive_that_no_tick_needs_can_always_be_restarted() {
        assert!(may_restart("archive-2", &["sim-0", "sim-1", "archive-2"], &[]));
        assert!(may_restart("archive-1", &["archive-0", "archive-1"], &[]));
    }
}
