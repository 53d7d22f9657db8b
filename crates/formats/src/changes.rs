//! Every way in which today's stored types differ from a released format's, apart from new variants and new fields that
//! have a default.
//!
//! In a [`Value`] a struct is a map from its fields' names, a tuple or a list is an array, `None` is null, and `Some` or a
//! newtype is what it holds. A variant is its name, or a map from its name to what it holds.

use std::ops::RangeInclusive;

pub use ciborium::Value;

use crate::Format;

pub struct Change {
    /// The type or the record, by its name in the shapes of these formats.
    pub of: &'static str,
    pub formats: RangeInclusive<Format>,
    /// Makes today's value of an old one. What it contains has been converted already.
    pub forward: fn(&mut Value),
    /// Undoes that. Only what is in a segment needs it, as `upgrade` ends a history in the format that it was begun in.
    pub back: Option<fn(&mut Value)>,
}

/// Those of one type are applied in this order.
pub const CHANGES: &[Change] = &[
    Change {
        of: "ControlEntry",
        formats: Format::Second..=Format::Fifth,
        forward: |it| set_field(it, "precedes_format_6", true.into()),
        back: None,
    },
    Change {
        of: "ControlEntry",
        formats: Format::Second..=Format::Seventh,
        forward: |it| set_field(it, "precedes_format_8", true.into()),
        back: None,
    },
    // These let a spectator of e83258b resume, whose protocol is no longer spoken.
    Change {
        of: "ControlState",
        formats: Format::Fifth..=Format::Fifth,
        forward: |it| _ = drop_field(it, "spectators_unrecorded_until"),
        back: None,
    },
    // That build kept no record of a key that was replaced in the file alone.
    Change {
        of: "KnownKeys",
        formats: Format::Fifth..=Format::Fifth,
        forward: |it| set_field(it, "is_complete", false.into()),
        back: None,
    },
    Change {
        of: "SessionEnd",
        formats: Format::Second..=Format::Fifth,
        forward: |it| rename(it, "Unrecorded", "Unknown"),
        back: None,
    },
];

/// Takes a field out of a struct.
pub fn drop_field(value: &mut Value, name: &str) -> Option<Value> {
    let fields = value.as_map_mut()?;
    let at = fields.iter().position(|(key, _)| key.as_text() == Some(name))?;
    Some(fields.remove(at).1)
}

pub fn set_field(value: &mut Value, name: &str, to: Value) {
    drop_field(value, name);
    value.as_map_mut().expect("only a struct has fields").push((name.into(), to));
}

/// A field of a struct, or what a variant holds if it is that one.
pub fn field<'a>(value: &'a mut Value, name: &str) -> Option<&'a mut Value> {
    value.as_map_mut()?.iter_mut().find(|(key, _)| key.as_text() == Some(name)).map(|(_, held)| held)
}

/// A field or a variant.
pub fn rename(value: &mut Value, old: &str, new: &str) {
    if value.as_text() == Some(old) {
        *value = new.into();
    } else if let Some(held) = drop_field(value, old) {
        set_field(value, new, held);
    }
}
