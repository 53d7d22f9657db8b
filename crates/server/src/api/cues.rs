//! Cues and set lists, as operators write and read them. `docs/cues.md` describes the set list's file.

use std::collections::BTreeMap;

use quayside_cluster::protocol::cue_sheet::CueSheet;
use quayside_cluster::protocol::set_list::{Item, ItemCue, SetList, SetStatus};
use quayside_wire::CueDraft;
use quayside_world::{TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;
use serde_json::value::RawValue;

/// The body of `POST /cues`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewCue {
    pub topic: String,
    #[serde(default)]
    pub data: CueData,
    /// Without it, two seconds from now.
    pub tick: Option<u64>,
    /// Without it, it holds until the next on its topic.
    pub for_s: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetListFile {
    item: Vec<ItemTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ItemTable {
    title: String,
    length_s: f64,
    #[serde(default)]
    cues: Vec<CueTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CueTable {
    #[serde(default)]
    at_s: f64,
    for_s: Option<f64>,
    topic: String,
    data: Option<toml::Value>,
}

impl NewCue {
    pub fn draft(self) -> Result<CueDraft, String> {
        let (tick, lasts) = (Tick(self.tick.unwrap_or(0)), self.for_s.map_or(Ok(u32::MAX), ticks)?);
        Ok(CueDraft { tick, lasts, elapsed: 0, topic: self.topic.into(), data: self.data.0.into() })
    }
}

/// What players are sent. It is read from any JSON, whose numbers keep every digit.
#[derive(Debug, Default, Serialize)]
pub struct CueData(String);

impl<Text: Into<String>> From<Text> for CueData {
    fn from(text: Text) -> CueData {
        CueData(text.into())
    }
}

impl<'de> Deserialize<'de> for CueData {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<CueData, D::Error> {
        let raw = Box::<RawValue>::deserialize(deserializer)?;
        // This also bounds how deeply it is nested.
        let sent = serde_json::from_str(raw.get()).and_then(|data| match data {
            Value::Null | Value::String(_) => Ok(text(data)),
            _ => compact(&raw),
        });
        sent.map(CueData).map_err(de::Error::custom)
    }
}

/// Without the spaces and escapes that would count against a cue's 400 bytes. Numbers stay as they were written.
fn compact(raw: &RawValue) -> serde_json::Result<String> {
    let (json, inner) = (raw.get(), |it| compact(it).and_then(RawValue::from_string));
    if json.starts_with('[') {
        let items = serde_json::from_str::<Vec<_>>(json)?.into_iter().map(inner);
        serde_json::to_string(&items.collect::<Result<Vec<_>, _>>()?)
    } else if json.starts_with('{') {
        let fields = serde_json::from_str::<BTreeMap<String, _>>(json)?.into_iter();
        let fields = fields.map(|(key, value)| inner(value).map(|value| (key, value)));
        serde_json::to_string(&fields.collect::<Result<BTreeMap<_, _>, _>>()?)
    } else if json.starts_with('"') {
        serde_json::to_string(&serde_json::from_str::<String>(json)?)
    } else {
        Ok(json.into())
    }
}

pub fn read_set_list(toml: &str) -> Result<SetList, String> {
    let cue = |CueTable { at_s, for_s, topic, data }| {
        let (at, lasts) = (ticks(at_s)?, for_s.map_or(Ok(u32::MAX), ticks)?);
        let data = data.map_or(Ok(Value::Null), json)?;
        Ok(ItemCue { at, lasts, topic: topic.into(), data: text(data).into() })
    };
    let item = |ItemTable { title, length_s, cues }| {
        let mut cues = cues.into_iter().map(cue).collect::<Result<Vec<_>, String>>()?;
        cues.sort_by_key(|cue| cue.at);
        Ok(Item { title: title.into(), ticks: ticks(length_s)?, cues })
    };
    let file: SetListFile = quayside_host::typed::from_toml(toml)?;
    Ok(SetList { items: file.item.into_iter().map(item).collect::<Result<_, String>>()? })
}

/// JSON has no dates, so those are sent as text.
fn json(value: toml::Value) -> Result<Value, String> {
    Ok(match value {
        toml::Value::String(text) => text.into(),
        toml::Value::Integer(number) => number.into(),
        toml::Value::Float(number) if number.is_finite() => number.into(),
        toml::Value::Float(number) => return Err(format!("data is sent as JSON, which has no {number}")),
        toml::Value::Boolean(truth) => truth.into(),
        toml::Value::Datetime(date) => date.to_string().into(),
        toml::Value::Array(items) => items.into_iter().map(json).collect::<Result<_, _>>()?,
        toml::Value::Table(table) => {
            table.into_iter().map(|(key, value)| Ok((key, json(value)?))).collect::<Result<_, String>>()?
        }
    })
}

fn ticks(seconds: f64) -> Result<u32, String> {
    let ticks = (seconds * TICKS_PER_SECOND as f64).round() as u32;
    (seconds >= 0.0)
        .then_some(ticks)
        .ok_or_else(|| format!("a time must be 0 seconds or more, not {seconds}"))
}

fn seconds(ticks: u64) -> f64 {
    ticks as f64 / TICKS_PER_SECOND as f64
}

/// Text is sent as it is, and anything else as JSON.
fn text(data: Value) -> String {
    match data {
        Value::Null => String::new(),
        Value::String(text) => text,
        other => other.to_string(),
    }
}

/// The answer to `GET /cues`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Programme {
    pub tick: u64,
    /// Those that hold or are still to come.
    pub cues: Vec<OpenCue>,
    pub set_list: Option<SetProgress>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OpenCue {
    pub number: u64,
    pub tick: u64,
    pub ends: u64,
    pub topic: String,
    pub data: String,
    pub performer: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SetProgress {
    pub items: Vec<SetItem>,
    /// From 0.
    pub item: usize,
    /// Below 0 while the item is still to start.
    pub position_s: f64,
    pub paused: bool,
    /// A call that names it is refused if another list runs by then.
    #[serde(default)]
    pub version: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SetItem {
    pub title: String,
    pub length_s: f64,
}

impl Programme {
    pub(super) fn of(tick: Tick, sheet: &CueSheet, version: Option<u64>) -> Programme {
        let open = sheet.posted().iter().filter(|posted| posted.ends > tick).map(|posted| OpenCue {
            number: posted.cue.number.0,
            tick: posted.cue.says.tick.0,
            ends: posted.ends.0,
            topic: posted.cue.says.topic.to_string(),
            data: posted.cue.says.data.to_string(),
            performer: posted.cue.by.map(|body| body.0),
        });
        let progress = |set: &SetStatus| SetProgress {
            items: set
                .items
                .iter()
                .map(|(title, ticks)| SetItem {
                    title: title.to_string(),
                    length_s: seconds((*ticks).into()),
                })
                .collect(),
            item: set.item,
            position_s: seconds(set.position.into())
                + if set.paused { 0.0 } else { seconds(tick.0) - seconds(set.tick.0) },
            paused: set.paused,
            version: version.unwrap_or_default().to_string(),
        };
        Programme { tick: tick.0, cues: open.collect(), set_list: sheet.set.as_ref().map(progress) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_in_a_set_list_is_sent_as_it_was_written_and_what_json_lacks_is_refused() {
        let sent = |data| {
            let list =
                format!("[[item]]\ntitle = 'a'\nlength_s = 9\ncues = [{{ topic = 't', data = {data} }}]");
            read_set_list(&list).map(|list| list.items[0].cues[0].data.to_string())
        };
        assert_eq!(
            sent("{ at = [2027-01-06T20:00:00Z, 1.5] }").unwrap(),
            r#"{"at":["2027-01-06T20:00:00Z",1.5]}"#
        );
        assert_eq!(sent("20:00:00").unwrap(), "20:00:00");
        assert!(sent("{ gain = inf }").is_err());
    }

    #[test]
    fn a_cues_numbers_reach_players_as_they_were_written() {
        let sent = |data: &str| {
            let cue = serde_json::from_str::<NewCue>(&format!(r#"{{"topic": "t", "data": {data}}}"#));
            cue.ok().map(|cue| cue.draft().unwrap().data.to_string())
        };
        let exact = "[100.63390285878907,18446744073709551617,-0,1e21]";
        assert_eq!(sent(&exact.replace(',', " , ")).unwrap(), exact);
        assert_eq!(
            sent(r#"{ "b": [ true, null ], "a": "\u00e9 \"" }"#).unwrap(),
            r#"{"a":"é \"","b":[true,null]}"#
        );
        assert_eq!([r#""as it is""#, "null"].map(|it| sent(it).unwrap()), ["as it is", ""]);
        assert_eq!(sent(&("[".repeat(9_000) + &"]".repeat(9_000))), None);
    }

    #[test]
    fn the_set_list_in_the_documents_is_sound_and_a_misspelt_key_is_named() {
        let example = include_str!("../../../../docs/cues.md").split("```toml").nth(1).unwrap();
        let example = example.split("```").next().unwrap();
        let list = read_set_list(example).unwrap();
        assert_eq!((list.check(), list.items[0].ticks), (Ok(()), 5400));
        assert!(serde_json::from_str::<Value>(&list.items[0].cues[0].data).unwrap()["bpm"] == 128);
        assert!(read_set_list(&example.replace("at_s", "at")).unwrap_err().contains("unknown field `at`"));
    }
}
