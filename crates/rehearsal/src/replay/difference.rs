//! Says what differs, which a digest cannot.

use std::collections::BTreeMap;
use std::fmt;

use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_world::{Body, BodyId, Tick, World};

/// How an archived checkpoint differs from the replay of its tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    pub tick: Tick,
    /// How many bodies differ, and the first of them.
    pub bodies: usize,
    pub body: BodyId,
    pub what: String,
}

impl Difference {
    pub(super) fn between(archived: &FullCheckpoint, replayed: &World) -> Option<Difference> {
        let mut sides = BTreeMap::<BodyId, (Vec<&Body>, Option<&Body>)>::new();
        for body in archived.lots.iter().flat_map(|(_, bodies)| bodies.iter()) {
            sides.entry(body.id).or_default().0.push(body);
        }
        for body in replayed.bodies() {
            sides.entry(body.id).or_default().1 = Some(body);
        }
        sides.retain(|_, (archived, replayed)| archived.as_slice() != replayed.as_slice());
        let (&body, (archived, ours)) = sides.first_key_value()?;
        let what = match (archived.as_slice(), ours) {
            ([], _) => "is missing from the checkpoint".to_owned(),
            (_, None) => "is missing from the replay".to_owned(),
            ([archived], Some(ours)) => changed_fields(archived, ours),
            _ => "is in the checkpoint more than once".to_owned(),
        };
        Some(Difference { tick: replayed.tick(), bodies: sides.len(), body, what })
    }
}

fn changed_fields(archived: &Body, replayed: &Body) -> String {
    let pairs = fields(archived).into_iter().zip(fields(replayed)).filter(|(theirs, ours)| theirs != ours);
    let changes =
        Vec::from_iter(pairs.map(|(theirs, ours)| format!("has {theirs} where the replay has {ours}")));
    changes.join(", and ")
}

/// A body keeps its fields to itself, but its `Debug` form names them all, now and after any change.
fn fields(body: &Body) -> Vec<String> {
    let mut fields = Vec::<String>::new();
    for line in format!("{body:#?}").lines().filter_map(|line| line.strip_prefix("    ")) {
        match fields.last_mut() {
            Some(field) if !line.starts_with(char::is_alphabetic) => field.push_str(line.trim()),
            _ => fields.push(line.to_owned()),
        }
    }
    fields.iter().map(|field| field.trim_end_matches(',').replace(",]", "]")).collect()
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Difference { tick, bodies, body, what } = self;
        write!(f, "in the checkpoint of tick {tick}, body {body} {what} ({bodies} differ in all)")
    }
}
