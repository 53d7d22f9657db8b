//! The JSON of a claim or a branch, with a checksum as its first field. One flipped bit in those could name another history.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::stored::{Damaged, damaged};

const OPENS: &[u8] = b"{\"sum\":\"";

fn before(rest: &[u8]) -> Vec<u8> {
    [OPENS, format!("{:08x}\",", quayside_world::fnv1a(rest)).as_bytes()].concat()
}

pub(super) fn write(fields: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(fields).expect("it is plain data");
    [&before(&json[1..]), &json[1..]].concat()
}

/// Earlier releases wrote no checksum, and no line of branches.
pub(super) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    let has = |field: &[u8]| bytes.windows(field.len()).any(|it| it == field);
    let is_sound =
        bytes.split_at_checked(before(&[]).len()).is_some_and(|(first, rest)| first == before(rest));
    if !is_sound && (has(OPENS) || has(b"\"line\"")) {
        return Err(damaged("its checksum is wrong"));
    }
    serde_json::from_slice(bytes).map_err(damaged)
}
