//! A show's running order, and how far it has got.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayside_wire::{CueDraft, CueRefusal, ListPlace};
use quayside_world::{TICKS_PER_SECOND, Tick, fnv1a};
use serde::{Deserialize, Serialize};

const MOST_ITEMS: usize = 100;
const MOST_TITLE_BYTES: usize = 64;
const MOST_TOPICS: usize = 16;
/// Of all topics and data together. The list is one entry of the log.
const MOST_BYTES: usize = 48 << 10;
/// What a cue counts for there, beside its topic and data.
const CUE_BYTES: usize = 8;
const _: () = assert!(MOST_BYTES / CUE_BYTES < ListPlace::IN_A_LIST);
/// Within an item, so many cues in so many ticks.
const MOST_DENSE: (usize, u32) = (8, TICKS_PER_SECOND as u32);
const SHORTEST_ITEM: u32 = TICKS_PER_SECOND as u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetList {
    pub items: Vec<Item>,
}

/// A song, say. Its cues end with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub title: Arc<str>,
    pub ticks: u32,
    /// In order of time.
    pub cues: Vec<ItemCue>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ItemCue {
    /// Ticks into its item.
    pub at: u32,
    pub lasts: u32,
    pub topic: Arc<str>,
    pub data: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetCommand {
    /// From its first item, in place of any that runs.
    Run(Arc<SetList>),
    /// Ends what holds. `Resume` gives it again, from where it was.
    Pause,
    Resume,
    /// To the start of the next item.
    Skip,
    Stop,
    /// The same as `Skip`, but only while it is at this item, counted from 0.
    SkipItem(usize),
    /// The same as `Run`, but only if none runs or is paused.
    Start(Arc<SetList>),
}

impl SetCommand {
    /// The one that it runs.
    pub fn list(&self) -> Option<&Arc<SetList>> {
        match self {
            SetCommand::Run(list) | SetCommand::Start(list) => Some(list),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BadSetList {
    #[error("no set list is running")]
    NoneRuns,
    #[error("a set list has 1 to {MOST_ITEMS} items, {MOST_TOPICS} topics and {} KiB of cues", MOST_BYTES >> 10)]
    WrongSize,
    #[error("item {0} must last at least a second, and have a title of at most {MOST_TITLE_BYTES} bytes")]
    Item(usize),
    #[error("the cues of item {0} must start before it ends, and be at most {most} in a second", most = MOST_DENSE.0)]
    Timing(usize),
    #[error("in item {0}: {1}")]
    Cue(usize, CueRefusal),
    #[error("that item has just ended")]
    OtherItem,
    #[error(
        "a set list is running already, and only one can. To play two stages at once, put their cues into one list. To end \
         the one that runs, stop it, or replace it: `set-list run --replace`, or PUT in the API"
    )]
    OneRuns,
    #[error("another set list has been started meanwhile")]
    OtherList,
}

/// What an operator is shown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetStatus {
    /// The title and the ticks of each.
    pub items: Vec<(Arc<str>, u32)>,
    pub item: usize,
    /// So many ticks of that item will have gone by at `tick`. From then it goes on, unless it is paused.
    pub position: u32,
    pub tick: Tick,
    pub paused: bool,
}

/// What commands have made of the set list, for the tick events of the next tick. From these, history can run it again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetChange {
    /// If it is a new one.
    pub(crate) list: Option<Arc<SetList>>,
    /// Where it is before that tick. None if it has stopped.
    pub(crate) playhead: Option<Playhead>,
    /// The topics on which a cue has been given since the last command, for the tick at which that takes effect.
    #[serde(default)]
    pub(crate) taken_since: BTreeSet<Arc<str>>,
}

impl SetList {
    /// Errors number the items from 1.
    pub fn check(&self) -> Result<(), BadSetList> {
        let cues = || self.items.iter().flat_map(|item| &item.cues);
        let topics = BTreeSet::from_iter(cues().map(|cue| &cue.topic)).len();
        let bytes: usize = cues().map(|cue| CUE_BYTES + cue.topic.len() + cue.data.len()).sum();
        if !(1..=MOST_ITEMS).contains(&self.items.len()) || topics > MOST_TOPICS || bytes > MOST_BYTES {
            return Err(BadSetList::WrongSize);
        }
        (1..).zip(&self.items).try_for_each(|(nth, item)| item.check(nth))
    }
}

impl Item {
    fn check(&self, nth: usize) -> Result<(), BadSetList> {
        let (most, ticks) = MOST_DENSE;
        let in_order =
            self.cues.is_sorted_by_key(|cue| cue.at) && self.cues.iter().all(|cue| cue.at < self.ticks);
        if self.ticks < SHORTEST_ITEM || self.title.len() > MOST_TITLE_BYTES {
            return Err(BadSetList::Item(nth));
        } else if !in_order || self.cues.windows(most + 1).any(|run| run[most].at - run[0].at < ticks) {
            return Err(BadSetList::Timing(nth));
        }
        let sized = self.cues.iter().try_for_each(|cue| self.draft(cue, cue.at, Tick(0)).check_size());
        sized.map_err(|refusal| BadSetList::Cue(nth, refusal))
    }

    /// What is left of a cue once `position` ticks of the item have gone by, as they will have at `tick`.
    fn draft(&self, cue: &ItemCue, position: u32, tick: Tick) -> CueDraft {
        let lasts = cue.at.saturating_add(cue.lasts).min(self.ticks).saturating_sub(position);
        CueDraft { tick, lasts, elapsed: position - cue.at, topic: cue.topic.clone(), data: cue.data.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Runner {
    pub list: Arc<SetList>,
    pub at: Playhead,
    /// The first tick that it went on to. That tells this run from any other, in every generation.
    #[serde(default)]
    pub began: Option<Tick>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Playhead {
    item: usize,
    /// The item's cues before this many ticks have been given.
    position: u32,
    paused: bool,
    /// While it is paused, a bit for each cue that it would hold, set if another had taken the topic before the pause.
    #[serde(default)]
    ceded: u16,
}

const _: () = assert!(MOST_TOPICS <= u16::BITS as usize);

impl Runner {
    /// Returns the cues that make it so at `tick`, which is the next that would be given any. Of the cues that it
    /// would hold, it ends only what still `is_its_own`: another may have taken the topic. Nor does it take
    /// such a topic back on resuming, unless the pause `precedes_format_6`.
    pub fn obey(
        slot: &mut Option<Runner>,
        command: &SetCommand,
        tick: Tick,
        is_its_own: impl Fn(&CueDraft) -> bool,
        precedes_format_6: bool,
    ) -> Result<Vec<CueDraft>, BadSetList> {
        let ending = |draft: CueDraft| CueDraft { tick, topic: draft.topic, ..CueDraft::default() };
        let playing = slot.iter().filter(|runner| !runner.at.paused);
        let mut drafts =
            Vec::from_iter(playing.flat_map(|runner| runner.holding(tick)).filter(&is_its_own).map(ending));
        match (command, slot.as_mut()) {
            (SetCommand::Start(_), Some(_)) => return Err(BadSetList::OneRuns),
            (SetCommand::Run(list) | SetCommand::Start(list), _) => {
                list.check()?;
                *slot = Some(Runner { list: list.clone(), at: Playhead::default(), began: None });
            }
            (_, None) => return Err(BadSetList::NoneRuns),
            (SetCommand::Pause, Some(runner)) => {
                if !std::mem::replace(&mut runner.at.paused, true) && !precedes_format_6 {
                    let held = runner.holding(tick).into_iter().zip(0..);
                    runner.at.ceded =
                        held.filter(|(draft, _)| !is_its_own(draft)).map(|(_, nth)| 1 << nth).sum();
                }
            }
            (SetCommand::Resume, Some(runner)) => {
                let (was_paused, ceded) =
                    (std::mem::take(&mut runner.at.paused), std::mem::take(&mut runner.at.ceded));
                let held = runner.holding(tick).into_iter().zip(0..);
                drafts = held
                    .filter(|&(_, nth)| was_paused && ceded & 1 << nth == 0)
                    .map(|(draft, _)| draft)
                    .collect();
            }
            (SetCommand::SkipItem(item), Some(runner)) if *item != runner.at.item => {
                return Err(BadSetList::OtherItem);
            }
            (SetCommand::Skip | SetCommand::SkipItem(_), Some(runner)) => {
                (runner.at.item, runner.at.position) = (runner.at.item + 1, 0)
            }
            (SetCommand::Stop, Some(_)) => *slot = None,
        }
        slot.take_if(|runner| runner.is_over());
        Ok(drafts)
    }

    /// Goes on by a tick. Returns the cues for `tick`, and whether it is the last of its item.
    ///
    /// They are numbered only now, after any cue that has followed this tick's `change`. So as not to replace that, one
    /// on the same topic starts a tick earlier.
    pub fn advance(&mut self, tick: Tick, change: Option<&SetChange>) -> (Vec<(CueDraft, ListPlace)>, bool) {
        let began = *self.began.get_or_insert(tick);
        if self.at.paused {
            return (Vec::new(), false);
        }
        let (item, position) = (&self.list.items[self.at.item], self.at.position);
        let given = item.cues.partition_point(|cue| cue.at < position);
        let earlier: usize = self.list.items[..self.at.item].iter().map(|item| item.cues.len()).sum();
        let places = (began.0 * ListPlace::IN_A_LIST as u64 + (earlier + given) as u64..).map(ListPlace);
        let due = item.cues[given..].iter().take_while(|cue| cue.at == position);
        let is_taken = |cue: &ItemCue| change.is_some_and(|it| it.taken_since.contains(&cue.topic));
        let drafts =
            due.map(|cue| item.draft(cue, position, tick - u64::from(is_taken(cue)))).zip(places).collect();
        let is_last = position + 1 == item.ticks;
        (self.at.item, self.at.position) =
            if is_last { (self.at.item + 1, 0) } else { (self.at.item, position + 1) };
        (drafts, is_last)
    }

    /// Tells this run from any other, of the same file too. `next` is the tick that it will next go on to.
    pub fn version(&self, next: Tick) -> u64 {
        let run = (self.began.unwrap_or(next), &self.list);
        fnv1a(&postcard::to_stdvec(&run).expect("plain data always encodes")).into()
    }

    /// Undoes an [`advance`](Runner::advance) that gave no cue.
    pub fn step_back(&mut self) {
        let at = &mut self.at;
        match (at.position.checked_sub(1), at.item.checked_sub(1)) {
            _ if at.paused => {}
            (Some(position), _) => at.position = position,
            (None, Some(item)) => (at.item, at.position) = (item, self.list.items[item].ticks - 1),
            (None, None) => {}
        }
    }

    pub fn is_over(&self) -> bool {
        self.at.item == self.list.items.len()
    }

    pub fn status(&self, tick: Tick) -> SetStatus {
        let items = self.list.items.iter().map(|item| (item.title.clone(), item.ticks)).collect();
        SetStatus { items, item: self.at.item, position: self.at.position, tick, paused: self.at.paused }
    }

    fn holding(&self, tick: Tick) -> Vec<CueDraft> {
        let item = &self.list.items[self.at.item];
        let given = item.cues.iter().take_while(|cue| cue.at < self.at.position);
        let mut latest = BTreeMap::new();
        given.for_each(|cue| _ = latest.insert(&cue.topic, cue));
        latest
            .into_values()
            .map(|cue| item.draft(cue, self.at.position, tick))
            .filter(|draft| draft.lasts > 0)
            .collect()
    }
}
