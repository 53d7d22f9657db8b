//! Finds a key in PEM text as people save and paste it: with any line ends, indentation, or text around it.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not an Ed25519 {half} key in PEM form: {why}")]
pub struct BadKey {
    half: &'static str,
    why: String,
}

/// `half` is "public" or "private".
pub fn read<Key>(text: &str, half: &'static str, decode: fn(&[u8]) -> Option<Key>) -> Result<Key, BadKey> {
    let bad = |why: String| BadKey { half, why };
    let blocks = pem::parse_many(text).map_err(|error| bad(error.to_string()))?;
    let label = format!("{} KEY", half.to_uppercase());
    match (&Vec::from_iter(blocks.iter().filter(|block| block.tag() == label))[..], blocks.first()) {
        ([key], _) => {
            decode(key.contents()).ok_or_else(|| bad("it is of another algorithm, or damaged".into()))
        }
        ([], Some(other)) => Err(bad(format!("it begins with {:?}, and not with {label:?}", other.tag()))),
        ([], None) => Err(bad(format!("it lacks the line -----BEGIN {label}-----, or its END"))),
        (keys, _) => Err(bad(format!("it holds {} keys, and must hold one", keys.len()))),
    }
}
