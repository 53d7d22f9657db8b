//! Names the characters that come with text from a web page or a word processor. They look right, or do not show, so
//! TOML's own complaint seems untrue.

/// What to say in place of a complaint about a TOML document, if its line has such a character where none may be.
pub fn pasted_character(text: &str, error: &toml::de::Error) -> Option<String> {
    let start = text.get(..error.span()?.start)?.rfind('\n').map_or(0, |at| at + 1);
    let end = text[start..].find('\n').map_or(text.len(), |length| start + length);
    let (at, letter) = first_stray(&text[..end], start)?;
    let (name, cure) = match letter {
        _ if is_curly_quote(letter) => ("a curly quote", "type a straight one"),
        _ if letter.is_whitespace() => ("a no-break or other special space", "type a plain one"),
        '\u{2010}'..='\u{2015}' | '\u{2212}' => ("a typographic dash", "type a plain -"),
        '\u{ad}'
        | '\u{200b}'..='\u{200f}'
        | '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{2069}'
        | '\u{feff}' => ("an invisible character", "delete it"),
        _ => ("a character that is not ASCII", "it may stand only between quotes"),
    };
    let column = 1 + text[start..at].chars().count();
    Some(format!("column {column} has {name} (U+{:04X}); {cure}", u32::from(letter)))
}

fn is_curly_quote(letter: char) -> bool {
    matches!(letter, '\u{2018}'..='\u{201f}')
}

/// In the last line, which begins at `start`: what is not ASCII, and in no string or comment. Failing that, a curly
/// quote that was meant to end a string.
fn first_stray(text: &str, start: usize) -> Option<(usize, char)> {
    let mut closer: Option<&str> = None;
    let mut at = 0;
    while let Some(letter) = text[at..].chars().next() {
        let (rest, mut length) = (&text[at..], letter.len_utf8());
        match closer {
            Some(mark) if rest.starts_with(mark) => (closer, length) = (None, mark.len()),
            Some("\"" | "'") if letter == '\n' => closer = None,
            Some("\"" | "\"\"\"") if letter == '\\' && rest[1..].starts_with(['\\', '"']) => length = 2,
            Some(_) => {}
            None if letter == '#' => closer = Some("\n"),
            None if at >= start && !letter.is_ascii() && (at, letter) != (0, '\u{feff}') => {
                return Some((at, letter));
            }
            None => {
                closer = ["\"\"\"", "'''", "\"", "'"].into_iter().find(|&mark| rest.starts_with(mark));
                length = closer.map_or(length, str::len);
            }
        }
        at += length;
    }
    let (at, quote) = text[start..].char_indices().rfind(|&(_, it)| is_curly_quote(it))?;
    matches!(closer, Some("\"" | "'")).then_some((start + at, quote))
}
