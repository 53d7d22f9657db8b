//! For `#[serde(with)]`: a table whose keys are machines' numbers.

use std::collections::BTreeMap;

use quayside_cluster::protocol::address::MachineId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub fn serialize<S: Serializer, T: Serialize>(
    map: &BTreeMap<MachineId, T>,
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(map.iter().map(|(machine, value)| (machine.0.to_string(), value)))
}

pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<BTreeMap<MachineId, T>, D::Error> {
    let mut machines = BTreeMap::new();
    for (typed, value) in BTreeMap::<String, T>::deserialize(from)? {
        let number =
            typed.parse().map_err(|_| de::Error::custom(format!("`{typed}` is no machine's number")))?;
        if machines.insert(MachineId(number), value).is_some() {
            return Err(de::Error::custom(format!(
                "{number} is there twice, in two spellings; renumber one"
            )));
        }
    }
    Ok(machines)
}
