//! Whether the demo may run its set list again. It may until somebody stops it, or runs one of their own.

use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::set_list::SetCommand;
use quayside_server::api::cues::SetProgress;
use quayside_store::feed::record::Record;

use super::set_list::{SONGS, Song};

#[derive(Default)]
pub struct Encore {
    is_called_off: bool,
}

impl Encore {
    /// Looks at the list that is running, and if there is none, at the latest calls. None if those could not be had.
    pub fn is_wanted(
        &mut self,
        running: Option<&SetProgress>,
        calls: impl FnOnce() -> Option<Vec<Record>>,
    ) -> Option<bool> {
        let stop = Action::Set(SetCommand::Stop).to_string();
        self.is_called_off = self.is_called_off
            || match running {
                Some(set) => !is_ours(set),
                None => calls()?.iter().any(|call| call.action == stop && call.refused.is_none()),
            };
        Some(!self.is_called_off)
    }
}

pub fn is_ours(set: &SetProgress) -> bool {
    set.items.iter().map(|item| item.title.as_str()).eq((0..SONGS).map(|nth| Song::nth(nth).title))
}

#[cfg(test)]
mod tests {
    use quayside_server::api::cues::SetItem;
    use serde_json::json;

    use super::*;

    fn list_of(songs: usize) -> SetProgress {
        let items = (0..songs).map(|nth| SetItem { title: Song::nth(nth).title.into(), length_s: 60.0 });
        SetProgress {
            items: items.collect(),
            item: 0,
            position_s: 0.0,
            paused: false,
            version: String::new(),
        }
    }

    fn calls(command: SetCommand) -> Option<Vec<Record>> {
        let call =
            json!({ "tick": 9, "by": "operator", "name": "", "action": Action::Set(command).to_string() });
        Some(vec![serde_json::from_value(call).unwrap()])
    }

    #[test]
    fn the_list_begins_again_after_itself_but_not_after_somebody_elses() {
        for songs in [SONGS, 1] {
            let mut encore = Encore::default();
            encore.is_wanted(Some(&list_of(songs)), || calls(SetCommand::Pause));
            assert_eq!(encore.is_wanted(None, || calls(SetCommand::Skip)), Some(songs == SONGS));
        }
    }

    #[test]
    fn a_stop_holds_though_the_record_cannot_be_had_or_has_forgotten_it() {
        let mut encore = Encore::default();
        let records = [None, calls(SetCommand::Stop), Some(Vec::new())];
        assert_eq!(records.map(|it| encore.is_wanted(None, || it)), [None, Some(false), Some(false)]);
    }
}
