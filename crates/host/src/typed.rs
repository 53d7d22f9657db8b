//! Reads the files that people type, as their editors save them: in UTF-8, or in UTF-16 with a byte order mark.

use std::path::Path;
use std::{fs, io};

/// A file in any other encoding is [`io::ErrorKind::InvalidData`], as its letters could only be guessed.
pub fn text(path: &Path) -> io::Result<String> {
    decode(&fs::read(path)?)
}

/// The same for a venue. An empty one is refused, as it would be read as the Plaza.
pub fn venue_text(path: &Path) -> io::Result<String> {
    let a_scene = || refusal("it is not TOML; a glTF scene must first go through `quayside venue import`");
    let bytes = fs::read(path)?;
    if bytes.starts_with(b"glTF") {
        return Err(a_scene());
    }
    let text = decode(&bytes)?;
    match text.trim_start().chars().next() {
        Some('{') => Err(a_scene()),
        Some(_) => Ok(text),
        None => Err(refusal("it is empty; a venue begins with a line like `size = [40, 30]`")),
    }
}

pub fn decode(bytes: &[u8]) -> io::Result<String> {
    let (text, _, is_garbled) = encoding_rs::UTF_8.decode(bytes);
    if is_garbled {
        let line = 1 + text.lines().take_while(|it| !it.contains(char::REPLACEMENT_CHARACTER)).count();
        return Err(refusal(&format!("line {line} is not UTF-8 text; save the file as UTF-8")));
    }
    Ok(text.into_owned())
}

/// The complaint shows the line.
pub fn from_toml<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| match quayside_world::pasted_character(text, &error) {
        Some(cause) => error.to_string().replace(error.message(), &cause),
        None => error.to_string(),
    })
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
