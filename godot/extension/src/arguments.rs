//! Reads what a script passes. An error is a sentence for that script's author.

use std::ffi::CString;

use godot::builtin::AnyDictionary;
use godot::prelude::*;
use quayside_c::{Admission, Intent};

use crate::space;

pub type Checked<T> = Result<T, String>;

pub fn text(name: &str, text: &GString) -> Checked<CString> {
    CString::new(text.to_string()).map_err(|_| format!("`{name}` cannot hold a NUL."))
}

pub fn number<T: TryFrom<i64>>(name: &str, number: i64) -> Checked<T> {
    number.try_into().map_err(|_| format!("`{name}` cannot be {number}."))
}

/// A null, as JSON gives one, is no value.
fn field<T: FromGodot>(from: &AnyDictionary, key: &str, kind: &str) -> Checked<Option<T>> {
    let value = from.get(key).filter(|it| !it.is_nil());
    let read = |it: Variant| it.try_to_relaxed().map_err(|_| format!("`{key}` must be {kind}."));
    value.map(read).transpose()
}

/// Owns the texts of an [`Admission`].
pub struct AdmissionTexts([CString; 3]);

impl AdmissionTexts {
    /// Other keys are passed over, as a login service may send more.
    pub fn read(from: &AnyDictionary) -> Checked<AdmissionTexts> {
        let list = |key| {
            let items = field::<PackedStringArray>(from, key, "an array of strings")?;
            text(key, &GString::from(",").join(&items.unwrap_or_default()))
        };
        let ticket = text("ticket", &field(from, "ticket", "a string")?.unwrap_or_default())?;
        let (gates, certificates) = (list("gates")?, list("certificates")?);
        match [("gates", gates.is_empty()), ("ticket", ticket.is_empty())].into_iter().find(|it| it.1) {
            Some((key, _)) => Err(format!("The admission has no `{key}`.")),
            None => Ok(AdmissionTexts([gates, certificates, ticket])),
        }
    }

    pub fn pointers(&self) -> Admission {
        let [gates, certificates, ticket] = self.0.each_ref().map(|it| it.as_ptr());
        Admission { gates, certificates, ticket }
    }
}

/// Without a `facing` the player looks where they go, or if they stand still, as they last did.
pub fn intent(from: &AnyDictionary, last_facing: f32) -> Checked<Intent> {
    const KEYS: [&str; 6] = ["velocity", "facing", "stance", "jump", "shove", "emote"];
    if let Some(key) = from.keys_shared().map(|it| it.to_string()).find(|it| !KEYS.contains(&it.as_str())) {
        return Err(format!("An input has no `{key}`. Its keys are {}.", KEYS.join(", ")));
    }
    let vector = |key| field::<Vector3>(from, key, "a Vector3").map(Option::unwrap_or_default);
    let byte = |key| number::<u8>(key, field(from, key, "an int")?.unwrap_or(0));
    let flag = |key| field::<bool>(from, key, "a bool").map(|it| u8::from(it == Some(true)));
    let velocity = vector("velocity")?;
    let heading = space::bearing(velocity);
    Ok(Intent {
        heading: heading.unwrap_or(last_facing),
        facing: space::bearing(vector("facing")?).or(heading).unwrap_or(last_facing),
        pace: velocity.x.hypot(velocity.z),
        stance: byte("stance")?,
        jump: flag("jump")?,
        shove: flag("shove")?,
        emote: byte("emote")?,
    })
}
