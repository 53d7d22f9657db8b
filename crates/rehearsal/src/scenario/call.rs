//! What the operator does during the show.

use std::time::Duration;

use super::reader::{Field, Result};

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

    pub(super) fn read(field: Field, duration: Duration) -> Result<Call> {
        let table = field.table()?;
        table.allow(&["at_s", "do", "every_s"])?;
        table.need("do")?.one_of(&[("cue", ())])?;
        Ok(Call {
            at: table.need("at_s")?.seconds_before(duration)?,
            every: table.read("every_s", Field::some_seconds)?,
            request: Request::Cue,
        })
    }
}
