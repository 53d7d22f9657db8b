//! The cues that anyone may still need.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use quayside_wire::{Cue, CueDraft, CueNumber, CueVerdict, ListPlace, SessionId};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::ids::SessionKey;
use crate::protocol::set_list::SetStatus;

/// While a cue on this topic holds, a broadcast has no clips. Only the operator can give one.
pub const OFF_AIR: &str = "operator.off-air";
/// A cue that is over is kept for those who were cut off meanwhile: as long as their bodies are.
const KEPT_TICKS: u64 = 90 * TICKS_PER_SECOND;
/// Whoever misses the cue that ended another takes that one to hold for good. So this many such cues are kept,
/// however old they are: a session outlasts any outage of the gates.
const MOST_ENDINGS: usize = 256;
/// For each performer.
const MOST_VERDICTS: usize = 16;
/// More than the log could ever take in a tick. A new generation's numbers start above all that came before.
const NUMBERS_IN_A_TICK: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CueSheet {
    /// Higher whenever anything below has changed. The same on every replica.
    pub version: u64,
    last: CueNumber,
    /// By number.
    posted: Vec<Posted>,
    /// Each performer's latest, by key.
    verdicts: BTreeMap<BodyId, VecDeque<(u64, CueVerdict)>>,
    pub set: Option<SetStatus>,
    /// The session whose keys those are. See [`PerformersCue::counted_by`].
    #[serde(default)]
    counted_by: BTreeMap<BodyId, SessionId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Posted {
    pub cue: Cue,
    /// The last tick that was sealed when the log took it.
    pub logged: Tick,
    /// When it runs out, or the next on its topic starts.
    pub ends: Tick,
    #[serde(default)]
    pub place: ListPlace,
    /// Until when the cues that it has replaced would hold.
    #[serde(default)]
    hides_until: Tick,
    /// When it really ended, if it was over before a new generation moved it.
    #[serde(default)]
    ended: Option<Tick>,
    /// A command to the set list gave it, so it has no place.
    #[serde(default)]
    is_commanded: bool,
    /// The sheet's version when it last changed.
    #[serde(default)]
    revised: u64,
}

/// How a cue came to be given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// By a call of the operator's, or by a performer.
    Hand,
    /// By a set list, or with no place by a command to it.
    List(ListPlace),
}

/// Whether the first cue ends the second when it starts. Orders to go off air never add up to being on air: such a cue
/// yields only to a later order from the same source, or to the operator's order to go back on air.
pub fn ends_other((cue, source): (&Cue, Source), (other, its_source): (&Cue, Source)) -> bool {
    let [by_hand, other_by_hand] = [source, its_source].map(|it| it == Source::Hand);
    let overrules =
        cue.number > other.number && (by_hand == other_by_hand || (by_hand && cue.says.lasts == 0));
    cue.says.topic == other.says.topic
        && (cue.says.tick, cue.number) > (other.says.tick, other.number)
        && (&*cue.says.topic != OFF_AIR || overrules)
}

/// What has changed on a sheet since one of its versions. The whole of a busy show's would be megabytes for each new cue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CueNews {
    since: u64,
    /// With only the cues that have changed.
    sheet: CueSheet,
    /// The numbers of the others.
    unchanged: Vec<RangeInclusive<CueNumber>>,
}

impl Posted {
    pub fn source(&self) -> Source {
        let is_listed = self.is_commanded || self.place != ListPlace::NONE;
        if is_listed { Source::List(self.place) } else { Source::Hand }
    }

    /// Whether it was over before this generation.
    pub fn is_of_the_past(&self) -> bool {
        self.ended.is_some()
    }

    /// Whether it ended before a player came, in a tick that no new generation moves.
    pub fn was_over_by(&self, came: Tick) -> bool {
        self.ended.unwrap_or(self.ends) < came
    }
}

/// A performer's cue, as their gate passes it on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PerformersCue {
    pub session: SessionKey,
    pub key: u64,
    pub draft: CueDraft,
    /// The session that has counted the keys. Each begins afresh, and the log takes no cue of one that has been replaced.
    /// None in logs before format 6, whose keys ran on through all of a body's sessions.
    #[serde(default)]
    counted_by: Option<SessionId>,
}

impl PerformersCue {
    pub fn new(session: SessionKey, key: u64, draft: CueDraft) -> PerformersCue {
        PerformersCue { session, key, draft, counted_by: Some(session.id) }
    }
}

impl CueSheet {
    /// For a generation that opens after `opening`, when so many ticks have been skipped. Each cue keeps its number, so
    /// that nobody is told it twice. Clients know by the jump in the numbers that they should ask for the new ticks.
    pub(crate) fn move_to(&mut self, opening: Tick, skipped: u64) {
        self.last = self.last.max(CueNumber(opening.0 * NUMBERS_IN_A_TICK));
        for Posted { cue, logged, ends, hides_until, ended, .. } in &mut self.posted {
            *ended = ended.or((*ends + skipped < opening).then_some(*ends));
            for tick in [&mut cue.says.tick, logged, ends, hides_until] {
                *tick = *tick + skipped;
            }
        }
    }

    pub fn last(&self) -> CueNumber {
        self.last
    }

    pub fn posted(&self) -> &[Posted] {
        &self.posted
    }

    pub fn posted_after(&self, number: CueNumber) -> &[Posted] {
        &self.posted[self.posted.partition_point(|it| it.cue.number <= number)..]
    }

    /// For one who has this version. 0 is the empty sheet's.
    pub fn news_since(&self, since: u64) -> CueNews {
        let (changed, same): (Vec<_>, Vec<_>) =
            self.posted.iter().partition(|it| since == 0 || it.revised > since);
        let runs = same.chunk_by(|it, next| it.cue.number.0 + 1 == next.cue.number.0);
        let sheet = CueSheet {
            version: self.version,
            last: self.last,
            posted: changed.into_iter().cloned().collect(),
            verdicts: self.verdicts.clone(),
            set: self.set.clone(),
            counted_by: self.counted_by.clone(),
        };
        CueNews {
            since,
            sheet,
            unchanged: runs.map(|run| run[0].cue.number..=run[run.len() - 1].cue.number).collect(),
        }
    }

    /// The newer sheet, unless the news is old or builds on a version that is yet to come.
    pub fn with(&self, CueNews { since, mut sheet, unchanged }: CueNews) -> Option<CueSheet> {
        if !(since..sheet.version).contains(&self.version) {
            return None;
        }
        for run in unchanged {
            let from = self.posted.partition_point(|it| it.cue.number < *run.start());
            sheet
                .posted
                .extend(self.posted[from..].iter().take_while(|it| run.contains(&it.cue.number)).cloned());
        }
        sheet.posted.sort_by_key(|it| it.cue.number);
        Some(sheet)
    }

    pub fn verdict(&self, body: BodyId, cue: &PerformersCue) -> Option<CueVerdict> {
        self.verdicts_beside(body, cue)?.iter().find(|&&(key, _)| key == cue.key).map(|&(_, verdict)| verdict)
    }

    /// False also for a key so old that its verdict may have been forgotten.
    pub fn awaits_verdict(&self, body: BodyId, cue: &PerformersCue) -> bool {
        let is_too_old = |known: &VecDeque<(u64, _)>| known.len() == MOST_VERDICTS && cue.key < known[0].0;
        self.verdict(body, cue).is_none() && !self.verdicts_beside(body, cue).is_some_and(is_too_old)
    }

    /// Those of the same session.
    fn verdicts_beside(&self, body: BodyId, cue: &PerformersCue) -> Option<&VecDeque<(u64, CueVerdict)>> {
        self.verdicts.get(&body).filter(|_| self.counted_by.get(&body) == cue.counted_by.as_ref())
    }

    pub(crate) fn post(&mut self, logged: Tick, by: Option<BodyId>, says: CueDraft, source: Source) -> Cue {
        self.last.0 += 1;
        let (cue, revised) = (Cue { number: self.last, by, says }, self.version);
        let (mut ends, mut hides_until) = (cue.says.until(), Tick(0));
        for other in &mut self.posted {
            let before = (other.ends, other.hides_until);
            if ends_other((&cue, source), (&other.cue, other.source())) {
                other.ends = other.ends.min(cue.says.tick);
                hides_until = hides_until.max(other.cue.says.until()).max(other.hides_until);
            } else if ends_other((&other.cue, other.source()), (&cue, source)) {
                ends = ends.min(other.cue.says.tick);
                other.hides_until = other.hides_until.max(cue.says.until());
            }
            if before != (other.ends, other.hides_until) {
                other.revised = revised;
            }
        }
        let place = if let Source::List(place) = source { place } else { ListPlace::NONE };
        let (ended, is_commanded) = (None, source == Source::List(ListPlace::NONE));
        self.posted.push(Posted {
            cue: cue.clone(),
            logged,
            ends,
            place,
            hides_until,
            ended,
            is_commanded,
            revised,
        });
        cue
    }

    /// The cues that are over, but without which an earlier one would seem to hold.
    fn endings(&self, sealed: Tick) -> BTreeSet<CueNumber> {
        let latest = self.latest_by_topic(sealed).into_values();
        let endings = latest.filter(|it| it.ends < sealed && sealed < it.hides_until);
        BTreeSet::from_iter(endings.map(|it| it.cue.number)).into_iter().rev().take(MOST_ENDINGS).collect()
    }

    /// The last on each topic to have begun by a tick.
    pub(crate) fn latest_by_topic(&self, tick: Tick) -> BTreeMap<&str, &Posted> {
        let mut begun = Vec::from_iter(self.posted.iter().filter(|it| it.cue.says.tick <= tick));
        begun.sort_by_key(|it| it.cue.says.tick);
        begun.into_iter().map(|it| (&*it.cue.says.topic, it)).collect()
    }

    /// Posts a cue that history has, under its own number, unless it is here already.
    pub(crate) fn post_again(&mut self, logged: Tick, cue: &Cue, source: Source) {
        if cue.number > self.last {
            self.last = CueNumber(cue.number.0 - 1);
            self.post(logged, cue.by, cue.says.clone(), source);
        }
    }

    pub(crate) fn note_verdict(&mut self, body: BodyId, cue: &PerformersCue, verdict: CueVerdict) {
        if self.verdicts_beside(body, cue).is_none() {
            self.forget_performer(body);
            self.counted_by.extend(cue.counted_by.map(|session| (body, session)));
        }
        let (key, known) = (cue.key, self.verdicts.entry(body).or_default());
        known.insert(known.partition_point(|&(other, _)| other < key), (key, verdict));
        known.drain(..known.len().saturating_sub(MOST_VERDICTS));
    }

    pub(crate) fn has_verdicts_for(&self, body: BodyId) -> bool {
        self.verdicts.contains_key(&body)
    }

    pub(crate) fn forget_performer(&mut self, body: BodyId) {
        self.verdicts.remove(&body);
        self.counted_by.remove(&body);
    }

    pub(crate) fn has_stale(&self, sealed: Tick) -> bool {
        self.posted.iter().any(self.staleness(sealed))
    }

    pub(crate) fn forget_stale(&mut self, sealed: Tick) {
        let is_stale = self.staleness(sealed);
        self.posted.retain(|it| !is_stale(it));
    }

    fn staleness(&self, sealed: Tick) -> impl Fn(&Posted) -> bool + use<> {
        let endings = self.endings(sealed);
        move |it| it.ends < sealed - KEPT_TICKS && !endings.contains(&it.cue.number)
    }
}
