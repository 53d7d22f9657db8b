//! Keeps the archives' copies of the history alike, in a cluster that has no store which they all reach.
//!
//! Each archive tells the others which files it has, and fetches those that it lacks, newest first. That one rule spreads
//! a new segment, fills an empty disk and replaces a file that has rotted.
//!
//! A copy whose disk is short of room takes only what the log cannot be rid of without it, as a replica may be on that disk.
//! It also takes what it needs in order to be pruned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::catalogue::{Catalogue, FileId, FileKind};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::{FetchHistory, HistoryFiles, OfferHistory};
use quayside_cluster::{Address, Event, Layout, Message, Outbox};
use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use crate::Job;
use crate::history_writer::TRACK_EVERY;

/// How often an archive with no news looks at its copy and tells the others. A fetch is given up after as long.
const ROUND: Duration = Duration::from_secs(2);
/// An archive that has said nothing for this long may have lost its disk.
const OFFER_HOLDS: Duration = ROUND.saturating_mul(3);
/// In one fetch.
const MOST_FILES: usize = 64;
/// A copy is said to lack only files that are this old. Younger ones are on their way.
const OVERDUE_TICKS: u64 = 10 * TICKS_PER_SECOND;

const SHORT_OF_ROOM: &str = "it leaves the rest of its disk to the live log; add room or prune it, and see `[history]` in docs/archive.md";

/// Work on this archive's copy.
#[derive(Clone, Debug, PartialEq)]
pub struct Tend {
    pub lineage: Lineage,
    /// Where the log says that history ends.
    pub head: Head,
    pub freshness: Freshness,
    /// To be stored.
    pub received: HistoryFiles,
    /// To be read, for another archive.
    pub wanted: Vec<FileId>,
    /// Another copy has been heard from, and none has an opening to give to this one.
    pub has_all_openings: bool,
    /// Also look for holes and rot.
    pub surveys: bool,
    /// Where the other archives' copies are, as far as they have said.
    pub places: BTreeMap<Address, String>,
}

/// How old a cluster state may be. The replica that gave it may be behind.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Freshness {
    pub now: Time,
    /// It has all that was logged before this time.
    pub as_of: Time,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tended {
    /// Empty if the copy cannot be read, or is not this cluster's.
    pub catalogue: Arc<Catalogue>,
    /// Why it takes no files.
    pub trouble: Option<String>,
    /// Its disk is down to the room that history leaves to the live log.
    pub is_short: bool,
    /// Its archive deletes the oldest history when room is short.
    pub prunes_for_room: bool,
    pub hole: Option<String>,
    /// What an operator must know of its branches.
    pub fork: Option<String>,
    /// Some of those that were wanted.
    pub read: HistoryFiles,
    /// None until the copy has been surveyed.
    pub unbroken: Option<Unbroken>,
    /// Where the copy is. It is passed on unread.
    pub place: Option<String>,
}

/// The latest ticks, of which a copy lacks none, unless it has pruned them or an operator has accepted their loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unbroken {
    pub after: Tick,
    pub through: Tick,
}

pub(crate) struct Copies {
    layout: Layout,
    id: ArchiveId,
    /// None until the disk has been read.
    own: Option<Tended>,
    /// Each with the time at which it came.
    offers: BTreeMap<Address, (Arc<Catalogue>, Time)>,
    /// Those whose last offer said that they have room.
    roomy: BTreeSet<Address>,
    /// Worked out from those when either changes.
    lacking: Catalogue,
    /// Each archive's last offer of any files, however old.
    last_offers: BTreeMap<Address, Arc<Catalogue>>,
    places: BTreeMap<Address, String>,
    /// Those that have nothing to fill this copy's holes with. It is worked out with `lacking`.
    no_help: Vec<ArchiveId>,
    /// Those that may have a file from before this archive started, which its copy lacks. At first that is all of them.
    awaited: Vec<ArchiveId>,
    /// The last tick that had been kept or archived then.
    started_at: Option<Tick>,
    /// When it first found a file to fetch.
    first_lacked: Option<Time>,
    /// Who was last asked for files, and when the next may be.
    asked: Option<Address>,
    fetch_at: Time,
    received: HistoryFiles,
    /// The other archives' fetches, oldest first, and one for each.
    fetches: Vec<(Address, Vec<FileId>)>,
    worker: Worker,
    next_round: Time,
    /// What it has last reported.
    told: [Event; 5],
    next_wake: Time,
}

enum Worker {
    Idle,
    /// There is no time to track it at while a job is out.
    Tending {
        for_peer: Option<Address>,
        stores: bool,
        track_at: Option<Time>,
    },
}

impl Copies {
    pub fn new(layout: Layout, id: ArchiveId) -> Copies {
        let others = Vec::from_iter((0..layout.archives).map(ArchiveId).filter(|&peer| peer != id));
        Copies {
            layout,
            id,
            own: None,
            offers: BTreeMap::new(),
            roomy: BTreeSet::new(),
            lacking: Catalogue::default(),
            last_offers: BTreeMap::new(),
            places: BTreeMap::new(),
            no_help: Vec::new(),
            awaited: others.clone(),
            started_at: None,
            first_lacked: None,
            asked: None,
            fetch_at: Time::default(),
            received: HistoryFiles::default(),
            fetches: Vec::new(),
            worker: Worker::Idle,
            next_round: Time::default(),
            told: [
                Event::CopyLacks { files: 0, why: None },
                Event::StoreHasHole(None),
                Event::CopyCovers(Vec::new()),
                Event::CopyAwaits(others),
                Event::StoreForked(None),
            ],
            next_wake: Time::NEVER,
        }
    }

    /// Whether a majority of the archives have the segment that is named for this tick. Only then may the log drop it.
    pub fn most_have(&self, tick: Tick) -> bool {
        let all = self.offers.values().map(|(it, _)| it).chain(self.own.iter().map(|it| &it.catalogue));
        let holders = all.filter(|it| tick <= it.cut || it.has(FileId { tick, kind: FileKind::Segment }));
        2 * holders.count() > self.layout.archives.into()
    }

    /// Whether this copy is short of room, and most of the archives can take new history without it.
    pub fn stands_aside(&self) -> bool {
        let others = self.offers.keys().filter(|peer| self.roomy.contains(peer));
        self.is_short() && 2 * others.count() > self.layout.archives.into()
    }

    fn is_short(&self) -> bool {
        self.own.as_ref().is_some_and(|it| it.is_short)
    }

    /// Whether another copy has files that this one should have by now.
    pub fn is_behind(&self) -> bool {
        matches!(self.told[0], Event::CopyLacks { files: 1.., .. })
    }

    /// This archive has added to its copy from the log.
    pub fn has_grown(&mut self, now: Time) {
        self.next_round = now;
    }

    pub fn hear(&mut self, now: Time, from: Address, message: Message) {
        match message {
            Message::OfferHistory(offer) => {
                if offer.catalogue.count_through(Tick(u64::MAX)) > 0 {
                    self.last_offers.insert(from, offer.catalogue.clone());
                }
                self.places.extend(offer.place.map(|place| (from, place)));
                _ = if offer.has_room { self.roomy.insert(from) } else { self.roomy.remove(&from) };
                self.offers.insert(from, (offer.catalogue, now));
                self.compare();
            }
            Message::FetchHistory(FetchHistory { mut files }) => {
                files.truncate(MOST_FILES);
                self.fetches.retain(|&(asker, _)| asker != from);
                self.fetches.push((from, files));
            }
            // A late answer is as good as any. An empty one is waited out, so that nobody is asked in a loop.
            Message::HistoryFiles(files) if self.received.0.is_empty() => self.received = files,
            _ => {}
        }
    }

    pub fn tracked(&mut self, now: Time, tended: Option<Tended>, out: &mut Outbox<Job>) {
        let Worker::Tending { for_peer, stores, ref mut track_at } = self.worker else {
            panic!("the copy was not being tended")
        };
        let Some(mut tended) = tended else {
            *track_at = Some(now + TRACK_EVERY);
            return;
        };
        self.worker = Worker::Idle;
        if let Some(peer) = for_peer {
            out.send(peer, std::mem::take(&mut tended.read));
        }
        if stores && tended.trouble.is_none() {
            self.fetch_at = now;
        }
        for peer in self.layout.archives().filter(|&peer| peer != Address::Archive(self.id)) {
            let (catalogue, place) = (tended.catalogue.clone(), tended.place.clone());
            let has_room = tended.trouble.is_none() && !tended.is_short;
            out.send(peer, OfferHistory { catalogue, place, has_room });
        }
        self.own = Some(tended);
        self.compare();
    }

    pub fn wake(&mut self, now: Time, cluster_state: &ClusterState, out: &mut Outbox<Job>) {
        if *self.started_at.get_or_insert(cluster_state.kept.tick.max(cluster_state.archived))
            == Tick::OPENING
        {
            self.awaited.clear();
        }
        if self.offers.extract_if(.., |_, (_, came)| now >= *came + OFFER_HOLDS).count() > 0 {
            self.compare();
        }
        let overdue = self.lacking.count_through(cluster_state.kept.tick - OVERDUE_TICKS);
        self.report(overdue, cluster_state.head, out);
        let next_tending = self.tend(now, cluster_state, overdue == 0, out);
        self.next_wake = next_tending.min(self.fetch(now, cluster_state.archived, out));
    }

    pub fn next_wake(&self) -> Time {
        self.next_wake
    }

    fn compare(&mut self) {
        if let Some(own) = &self.own {
            self.lacking = own.catalogue.lacking(&Vec::from_iter(self.offers.values().map(|(it, _)| &**it)));
            // An offer tells nothing of the ticks after it, and one that never came may be of a restored history.
            let is_no_help = |&peer: &ArchiveId| {
                own.unbroken.is_some_and(|Unbroken { after, .. }| {
                    after == Tick::OPENING
                        || self.last_offers.get(&Address::Archive(peer)).is_some_and(|its| {
                            its.newest(1).iter().all(|file| file.tick >= after)
                                && own.catalogue.lacking(&[its]).count_through(after) == 0
                        })
                })
            };
            let peers = (0..self.layout.archives).map(ArchiveId).filter(|&peer| peer != self.id);
            self.no_help = peers.filter(is_no_help).collect();
            self.awaited.retain(|&peer| {
                let offer = self.offers.get(&Address::Archive(peer)).zip(self.started_at);
                offer.is_none_or(|((its, _), tick)| self.lacking.clone().among(its).count_through(tick) > 0)
            });
        }
    }

    /// A gap is called a hole only if no other copy can fill it.
    fn report(&mut self, overdue: u64, head: Head, out: &mut Outbox<Job>) {
        let Some(Tended { trouble, hole, fork, unbroken, .. }) = &self.own else { return };
        let why = trouble.as_deref().or(self.is_short().then_some(SHORT_OF_ROOM));
        let lacks = Event::CopyLacks { files: overdue, why: why.filter(|_| overdue > 0).map(String::from) };
        let hole = Event::StoreHasHole(hole.clone().filter(|_| overdue == 0));
        let is_current = overdue == 0 && unbroken.is_some_and(|it| it.through >= head.stored());
        let covers = Event::CopyCovers(if is_current { self.no_help.clone() } else { Vec::new() });
        let events =
            [lacks, hole, covers, Event::CopyAwaits(self.awaited.clone()), Event::StoreForked(fork.clone())];
        for (told, event) in self.told.iter_mut().zip(events).filter(|(told, it)| *told != it) {
            told.clone_from(&event);
            out.note(event);
        }
    }

    /// Tells when to come back, as `fetch` does.
    fn tend(&mut self, now: Time, state: &ClusterState, is_level: bool, out: &mut Outbox<Job>) -> Time {
        if let Worker::Tending { track_at, .. } = &mut self.worker {
            if track_at.take_if(|at| now >= *at).is_some() {
                out.begin(Job::TrackTending);
            }
            return track_at.unwrap_or(Time::NEVER);
        }
        let (is_due, stores) = (now >= self.next_round, !self.received.0.is_empty());
        if is_due {
            self.next_round = now + ROUND;
        } else if !stores && self.fetches.is_empty() {
            return self.next_round;
        }
        let (for_peer, wanted) = (!self.fetches.is_empty()).then(|| self.fetches.remove(0)).unzip();
        out.begin(Job::Tend(Box::new(Tend {
            lineage: state.lineage,
            head: state.head,
            freshness: Freshness { now, as_of: state.schedule.start_of(state.archived) },
            received: std::mem::take(&mut self.received),
            wanted: wanted.unwrap_or_default(),
            has_all_openings: self.own.is_some()
                && !self.last_offers.is_empty()
                && !self.offers.is_empty()
                && !self.lacking.has_any(FileKind::Opening),
            surveys: is_due && is_level && self.own.is_some(),
            places: self.places.clone(),
        })));
        self.worker = Worker::Tending { for_peer, stores, track_at: None };
        Time::NEVER
    }

    /// A copy can be pruned past a hole that hides an opening only at another's cut. That is worth fetching, with all that follows
    /// it, if more files will then go than have come.
    fn gains_room_by_a_cut(&self, archived: Tick) -> bool {
        let cut = self.lacking.cut;
        self.own.as_ref().is_some_and(|own| {
            own.prunes_for_room
                && own.catalogue.cut < cut
                && self.lacking.count_through(archived) < own.catalogue.count_through(cut)
        })
    }

    /// Takes turns among the archives that have something to give.
    fn fetch(&mut self, now: Time, archived: Tick, out: &mut Outbox<Job>) -> Time {
        let is_storing =
            !self.received.0.is_empty() || matches!(self.worker, Worker::Tending { stores: true, .. });
        let gains_room = self.gains_room_by_a_cut(archived);
        let after = (self.is_short() && !gains_room).then_some(archived);
        let wants_any = self.lacking.newest(1).iter().any(|file| Some(file.tick) > after);
        if is_storing || !wants_any || (self.stands_aside() && !gains_room) {
            return Time::NEVER;
        }
        // A cut cannot be undone, and an archive that has yet to be heard may have what came before it.
        let takes_a_cut = self.own.as_ref().is_some_and(|it| it.catalogue.cut < self.lacking.cut);
        let all_are_heard = self.offers.len() + 1 >= self.layout.archives.into();
        let waits_until = *self.first_lacked.get_or_insert(now) + OFFER_HOLDS;
        if takes_a_cut && !all_are_heard && now < waits_until {
            return waits_until;
        }
        if now >= self.fetch_at {
            let its_share = |its| {
                let files = self.lacking.clone().among(its).newest(MOST_FILES).into_iter();
                Vec::from_iter(files.filter(|file| Some(file.tick) > after))
            };
            let givers = self.offers.iter().map(|(&peer, (its, _))| (peer, its_share(its)));
            let givers = givers.filter(|(_, files)| !files.is_empty());
            if let Some((peer, files)) = givers.min_by_key(|&(peer, _)| (Some(peer) <= self.asked, peer)) {
                out.send(peer, FetchHistory { files });
                self.asked = Some(peer);
            }
            self.fetch_at = now + ROUND;
        }
        self.fetch_at
    }
}
