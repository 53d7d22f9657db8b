//! How much history an operator wants kept: the table `[history]`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const UNITS: [(char, u64); 4] = [('d', 86_400), ('h', 3600), ('m', 60), ('s', 1)];

/// By default nothing is ever deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retention {
    // Gains a store of bounded size. Off, because history cannot be made again. Turn it on once you know for how long it is
    // wanted. See journal/history-leaves-room.md.
    /// The archives delete what is older.
    pub keep_for: Option<Age>,
    #[serde(default)]
    pub when_full: WhenFull,
}

/// What gives way when a store that is a folder runs out of room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WhenFull {
    /// New history waits in the live log, and in the end the show waits too.
    #[default]
    Wait,
    // Gains a show that never stops for want of room. Off, because history cannot be made again. Turn it on for a venue that runs
    // unwatched, and whose past matters less than its present. See journal/history-leaves-room.md.
    /// The oldest history is deleted, however young it is.
    Prune,
}

impl Retention {
    pub fn keeps_all(&self) -> bool {
        *self == Retention::default()
    }

    /// Keeps whatever either of the two does.
    pub fn or_more(self, other: Retention) -> Retention {
        Retention {
            keep_for: self.keep_for.zip(other.keep_for).map(|(one, other)| Age(one.0.max(other.0))),
            when_full: if self.when_full == other.when_full { self.when_full } else { WhenFull::Wait },
        }
    }
}

impl FromStr for WhenFull {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<WhenFull, Self::Err> {
        match text {
            "wait" => Ok(WhenFull::Wait),
            "prune" => Ok(WhenFull::Prune),
            _ => Err("write wait or prune"),
        }
    }
}

/// Whole seconds, written as in `90s`, `20m`, `12h` or `30d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Age(pub Duration);

impl FromStr for Age {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Age, Self::Err> {
        let read = |(unit, seconds)| {
            text.strip_suffix(unit)?.parse::<u32>().ok().map(|count| seconds * u64::from(count))
        };
        let seconds = UNITS.into_iter().find_map(read).ok_or("write a whole number and then s, m, h or d")?;
        Ok(Age(Duration::from_secs(seconds)))
    }
}

impl fmt::Display for Age {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seconds = self.0.as_secs();
        let (unit, each) = UNITS.into_iter().find(|it| seconds.is_multiple_of(it.1)).expect("the last is 1");
        write!(f, "{}{unit}", seconds / each)
    }
}

impl TryFrom<String> for Age {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Age, Self::Error> {
        text.parse()
    }
}

impl From<Age> for String {
    fn from(age: Age) -> String {
        age.to_string()
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::Layout;

    use super::*;
    use crate::Config;

    #[test]
    fn a_cluster_that_would_keep_its_history_for_no_time_is_refused() {
        let flaw_of = |typed: &str| {
            let layout = Layout { shards: 1, replicas: 3, directors: 1, archives: 3 };
            let mut config = Config::new("cluster.toml".into(), layout);
            config.history.keep_for = Some(typed.parse().unwrap());
            config.validate().err().unwrap_or_default()
        };
        for typed in ["0d", "0s", "00h"] {
            assert!(flaw_of(typed).contains("would delete all history"), "{typed}: {}", flaw_of(typed));
        }
        assert!(!flaw_of("1s").contains("history"));
    }

    #[test]
    fn an_age_reads_back_as_it_is_written_and_one_with_no_unit_is_refused() {
        for (typed, written) in [("90s", "90s"), ("120m", "2h"), ("30d", "30d")] {
            let read: Retention = toml::from_str(&format!("keep_for = {typed:?}")).unwrap();
            assert_eq!(read.keep_for.unwrap().to_string(), written);
            assert_eq!(toml::from_str(&toml::to_string(&read).unwrap()), Ok(read));
        }
        for typed in ["keep_for = 30", "keep_for = '30'", "keep_for = '-1d'", "when_full = 'delete'"] {
            assert!(toml::from_str::<Retention>(typed).is_err(), "{typed}");
        }
    }
}
