//! A zone's rules, from the `extras` in which editors keep custom properties.

use std::collections::BTreeSet;

use quayside_world::{Access, Entrant};
use serde_json::Value;

/// Properties that are no rule, and were surely meant as one.
const NEAR_MISSES: [&str; 5] = ["admi", "allow", "role", "calm", "iscalm"];

/// Every value that was given for each rule: on a zone's node, its meshes or its parts.
#[derive(Default)]
pub struct ZoneRules {
    admits: Vec<Value>,
    calm: Vec<Value>,
    pub misspelt: BTreeSet<String>,
}

impl ZoneRules {
    /// Keys count in any case and at any depth. Converters from FBX nest them, each as `{ "type", "value" }`, and some
    /// exporters write all the extras as one string of JSON.
    pub fn gather(&mut self, extras: &Value) {
        if let Some(Ok(parsed @ Value::Object(_))) = extras.as_str().map(serde_json::from_str) {
            return self.gather(&parsed);
        }
        extras.as_array().into_iter().flatten().for_each(|item| self.gather(item));
        for (key, value) in extras.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null()) {
            let given = || value.get("value").unwrap_or(value).clone();
            match key.trim().to_lowercase().as_str() {
                "admits" => self.admits.push(given()),
                "calm" => self.calm.push(given()),
                other if NEAR_MISSES.iter().any(|it| other.starts_with(it)) => {
                    _ = self.misspelt.insert(key.clone())
                }
                _ => self.gather(value),
            }
        }
    }

    /// The names of the rules that were given.
    pub fn given(&self) -> BTreeSet<&'static str> {
        let rules = [("admits", &self.admits), ("calm", &self.calm)];
        rules.into_iter().filter(|(_, values)| !values.is_empty()).map(|(name, _)| name).collect()
    }

    pub fn admits(&self) -> Result<Option<Access>, String> {
        Ok(agreed("admits", self.admits.iter().map(roles))?.as_ref().map(Access::of))
    }

    pub fn calm(&self) -> Result<Option<bool>, String> {
        agreed("calm", self.calm.iter().map(truth))
    }
}

fn agreed<T: Ord>(key: &str, values: impl Iterator<Item = Result<T, String>>) -> Result<Option<T>, String> {
    let mut values = values.collect::<Result<BTreeSet<T>, String>>()?;
    if values.len() > 1 { Err(format!("its parts differ in `{key}`")) } else { Ok(values.pop_first()) }
}

/// A list, or one that was typed into a text field.
fn roles(value: &Value) -> Result<BTreeSet<Entrant>, String> {
    let text = match value {
        Value::String(text) => text.clone(),
        Value::Array(_) => value.to_string(),
        _ => return Err("`admits` is a list of roles".into()),
    };
    let role = |name: &str| {
        serde_json::from_value(name.to_lowercase().into()).map_err(|_| {
            format!("`admits` has {name:?}, which is not fan, performer, spectator, or pass1 to pass4")
        })
    };
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|name| !name.is_empty()).map(role).collect()
}

fn truth(value: &Value) -> Result<bool, String> {
    let typed = value.as_str().and_then(|text| serde_json::from_str(&text.to_lowercase()).ok());
    match typed.as_ref().unwrap_or(value) {
        Value::Bool(calm) => Ok(*calm),
        Value::Number(number) => Ok(number.as_f64() != Some(0.0)),
        _ => Err("`calm` is true or false".into()),
    }
}
