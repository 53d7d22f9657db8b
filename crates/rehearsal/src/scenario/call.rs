//! What the operator does during the show.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use quayside_wire::{CueDraft, PlayerId};

use super::reader::{Field, Result};
use super::{Crowd, Scenario};
use crate::record::mix;

#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub at: Duration,
    pub every: Option<Duration>,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// For two seconds later. It holds until this call's next.
    Cue,
    /// A cue that the scenario spells out, as for the show's rules. It is for two seconds later, and is a mere moment.
    Given { topic: String, data: String },
    /// So many more of a crowd each time, picked by the seed. The crowd is an index.
    Ban { crowd: usize, count: u32 },
    /// As `quayside change` with these options.
    Change { shards: Option<u8>, replicas: Option<u8>, new_authority: bool },
}

impl Call {
    /// When it is due, in a script that ends at `end`.
    pub fn times(&self, end: Duration) -> impl Iterator<Item = Duration> + use<> {
        let every = self.every;
        std::iter::successors(Some(self.at), move |&time| Some(time + every?))
            .take_while(move |&time| time < end)
    }

    /// The topic and the data of the cue that the scenario's `nth` call gives `at` that time.
    pub fn cue(nth: usize, at: Duration) -> (String, String) {
        (format!("rehearsal {}", nth % 16), format!(r#"{{"call":{nth},"due_ms":{}}}"#, at.as_millis()))
    }

    pub(super) fn read(field: Field, crowds: &[Crowd], duration: Duration) -> Result<Call> {
        let table = field.table()?;
        let deed = table.need("do")?.one_of(&["cue", "ban", "change"].map(|it| (it, it)))?;
        let keys: &[&str] = match deed {
            "ban" => &["crowd", "count"],
            "change" => &["shards", "replicas", "new_authority"],
            _ => &["topic", "data"],
        };
        table.allow(&[&["at_s", "do", "every_s"], keys].concat())?;
        let cue = || {
            if keys.iter().all(|key| table.get(key).is_none()) {
                return Ok(Request::Cue);
            }
            let (topic, data) =
                (table.need("topic")?.text()?, table.read("data", Field::text)?.unwrap_or(""));
            let draft = CueDraft { topic: topic.into(), data: data.into(), ..CueDraft::default() };
            draft.check_size().map_err(|why| field.error(why))?;
            Ok(Request::Given { topic: topic.into(), data: data.into() })
        };
        let ban = || {
            let names = Vec::from_iter(crowds.iter().map(|crowd| crowd.name.as_str()).zip(0..));
            let crowd = table.need("crowd")?.one_of(&names)?;
            let count = table.read("count", |count| count.whole(0..=crowds[crowd].count))?;
            Ok(Request::Ban { crowd, count: count.unwrap_or(1) })
        };
        Ok(Call {
            at: table.need("at_s")?.seconds_before(duration)?,
            every: table.read("every_s", Field::some_seconds)?,
            request: match deed {
                "ban" => ban()?,
                "change" => Request::Change {
                    shards: table.read("shards", |it| it.whole(1..=u8::MAX))?,
                    replicas: table.read("replicas", |it| it.whole(3..=5))?,
                    new_authority: table.read("new_authority", Field::flag)?.unwrap_or(false),
                },
                _ => cue()?,
            },
        })
    }
}

impl Scenario {
    pub fn changes_the_cluster(&self) -> bool {
        self.calls.iter().any(|call| matches!(call.request, Request::Change { .. }))
    }

    /// Who is banned, and when. Nobody is picked twice, so a crowd may run out.
    pub fn bans(&self) -> BTreeMap<PlayerId, Duration> {
        let (mut bans, mut first) = (BTreeMap::new(), 1);
        for (index, Crowd { count: size, .. }) in self.crowds.iter().enumerate() {
            let mut times = Vec::new();
            for call in &self.calls {
                if let Request::Ban { crowd, count } = call.request
                    && crowd == index
                {
                    let each =
                        call.times(self.duration).flat_map(|at| std::iter::repeat_n(at, count as usize));
                    times.extend(each.take(*size as usize));
                }
            }
            if !times.is_empty() {
                times.sort();
                let mut players = Vec::from_iter((first..first + u64::from(*size)).map(PlayerId));
                Rng::with_seed(mix(!self.seed ^ first)).shuffle(&mut players);
                bans.extend(players.into_iter().zip(times));
            }
            first += u64::from(*size);
        }
        bans
    }
}
