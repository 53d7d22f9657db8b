//! What the operator does during the show.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use quayside_wire::PlayerId;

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
    /// So many more of a crowd each time, picked by the seed. The crowd is an index.
    Ban { crowd: usize, count: u32 },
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
        let is_ban = table.need("do")?.one_of(&[("cue", false), ("ban", true)])?;
        table.allow(&["at_s", "do", "every_s", "crowd", "count"][..if is_ban { 5 } else { 3 }])?;
        let ban = || {
            let names = Vec::from_iter(crowds.iter().map(|crowd| crowd.name.as_str()).zip(0..));
            let crowd = table.need("crowd")?.one_of(&names)?;
            let count = table.read("count", |count| count.whole(0..=crowds[crowd].count))?;
            Ok(Request::Ban { crowd, count: count.unwrap_or(1) })
        };
        Ok(Call {
            at: table.need("at_s")?.seconds_before(duration)?,
            every: table.read("every_s", Field::some_seconds)?,
            request: if is_ban { ban()? } else { Request::Cue },
        })
    }
}

impl Scenario {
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
