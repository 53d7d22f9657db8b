//! The queue, as the API tells of it and sets its rate.

use std::num::NonZeroU32;

use quayside_cluster::protocol::calls::QueueFigures;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rate {
    /// It may be null, but not left out.
    #[serde(deserialize_with = "Option::deserialize")]
    pub rate_per_s: Option<NonZeroU32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Queue {
    pub waiting: u32,
    pub longest: u32,
    pub rate_per_s: Option<u32>,
    pub admitted_per_s: f32,
    pub first_has_waited_s: Option<u64>,
    pub words: String,
}

impl From<QueueFigures> for Queue {
    fn from(
        QueueFigures { waiting, longest, rate, admitted_per_s, first_has_waited }: QueueFigures,
    ) -> Queue {
        let first_has_waited_s = first_has_waited.map(|it| it.as_secs());
        let length = match first_has_waited_s {
            Some(seconds) => format!(
                "{waiting} in the queue, the first for {seconds} s. It moves by {admitted_per_s:.1} a second."
            ),
            None => "Nobody is in the queue.".into(),
        };
        let limit = rate.map(|rate| format!(" Newcomers are held to {rate} a second.")).unwrap_or_default();
        Queue {
            waiting,
            longest,
            rate_per_s: rate,
            admitted_per_s,
            first_has_waited_s,
            words: length + &limit,
        }
    }
}
