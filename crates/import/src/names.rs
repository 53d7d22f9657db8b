//! What a node's name says that it is for.

/// The zones that the page, the demo and the box office look for by name.
const KNOWN_ZONES: [&str; 2] = ["stage", "pit"];

#[derive(Clone, Copy, PartialEq)]
pub enum Label<'a> {
    Decor,
    Collider,
    /// With the rest of the name.
    Zone(&'a str),
}

impl Label<'_> {
    pub fn of(name: &str) -> Option<Label<'_>> {
        let zone = after_word("zone", name).filter(|rest| !rest.is_empty()).map(Label::Zone);
        zone.or(after("decor", name).map(|_| Label::Decor))
            .or(after("collider", name).map(|_| Label::Collider))
    }
}

/// Which of the known zones a name stands for, in any case, and as editors mark copies: "Stage.001", "stage (1)".
pub fn known_zone(name: &str) -> Option<&'static str> {
    let is_copy = |rest: &str| words(rest).all(|word| word == "copy" || word == "clone");
    KNOWN_ZONES.into_iter().find(|known| after_word(known, name).is_some_and(is_copy))
}

/// In lower case. "SM_ZoneStage.001" has three.
pub fn words(name: &str) -> impl Iterator<Item = String> {
    let letters = Vec::from_iter(name.chars());
    let goes_on = |a: &char, b: &char| {
        a.is_alphabetic() && b.is_alphabetic() && !(a.is_lowercase() && b.is_uppercase())
    };
    let words = letters.chunk_by(goes_on).filter(|word| word[0].is_alphabetic());
    Vec::from_iter(words.map(|word| String::from_iter(word).to_lowercase())).into_iter()
}

/// The rest of a name that begins with `word`, in any case, and then no other letter: "Zone_pit", "stage.001".
fn after_word<'a>(word: &str, name: &'a str) -> Option<&'a str> {
    let rest = after(word, name).filter(|rest| !rest.starts_with(char::is_alphabetic))?;
    Some(rest.trim_start_matches([' ', '_', '-', '.', ':']))
}

fn after<'a>(prefix: &str, name: &'a str) -> Option<&'a str> {
    let (start, rest) = name.trim().split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_that_begins_with_decor_or_collider_is_that() {
        for name in ["decor", "decor.001", "decoration", "Decorations", "DecorSmoke", " DECORS"] {
            assert!(Label::of(name) == Some(Label::Decor), "{name}");
        }
        for name in ["collider_1", "colliders", "ColliderStairs"] {
            assert!(Label::of(name) == Some(Label::Collider), "{name}");
        }
        for name in ["deco", "art decor", "collide", "zoned", "décor"] {
            assert!(Label::of(name).is_none(), "{name}");
        }
    }
}
