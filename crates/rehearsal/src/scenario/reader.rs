//! Reads values out of a TOML file, so that every complaint names the file, the line and the key.
//!
//! Serde's derives would lose the line inside a cue, whose keys depend on its `do`.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quayside_world::{Bounds, FileError, Flaw, Place, Venue, VenueFile, VenueSpec, metres, pasted_character};
use serde::Deserialize;
use toml::Spanned;
use toml::de::{DeTable, DeValue, ValueDeserializer};

pub type Result<T> = std::result::Result<T, ScenarioError>;

/// A week. It keeps sums of times far from overflow.
const MOST_SECONDS: f64 = 7.0 * 24.0 * 3600.0;
/// A place further out than this has no name in the world's units.
const MOST_METRES: f64 = 32_000.0;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read {}: {cause}", file.display())]
    Unreadable { file: PathBuf, cause: std::io::Error },
    #[error("{}:{line}: not valid TOML: {problem}, in `{text}`", file.display())]
    Syntax { file: PathBuf, line: usize, text: String, problem: String },
    #[error("{}:{line}: `{key}` {problem}", file.display())]
    Key { file: PathBuf, line: usize, key: String, problem: String },
    #[error(transparent)]
    Venue(FileError),
}

pub struct Source<'a> {
    file: &'a Path,
    text: &'a str,
    top: DeTable<'a>,
}

impl<'a> Source<'a> {
    pub fn parse(file: &'a Path, text: &'a str) -> Result<Source<'a>> {
        let top = DeTable::parse(text).map_err(|error| {
            let line = line_at(text, error.span().map_or(0, |span| span.start));
            let problem = pasted_character(text, &error).unwrap_or_else(|| error.message().to_owned());
            let text = text.lines().nth(line - 1).unwrap_or_default().trim().to_owned();
            ScenarioError::Syntax { file: file.to_owned(), line, text, problem }
        })?;
        Ok(Source { file, text, top: top.into_inner() })
    }

    pub fn top(&self) -> Table<'_> {
        Table { source: self, entries: &self.top, offset: 0 }
    }

    fn error(&self, offset: usize, key: &str, problem: impl Display) -> ScenarioError {
        let (file, line) = (self.file.to_owned(), line_at(self.text, offset));
        ScenarioError::Key { file, line, key: key.to_owned(), problem: problem.to_string() }
    }
}

fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

#[derive(Clone, Copy)]
pub struct Table<'a> {
    source: &'a Source<'a>,
    entries: &'a DeTable<'a>,
    offset: usize,
}

impl<'a> Table<'a> {
    fn fields(self) -> impl Iterator<Item = Field<'a>> {
        self.entries.iter().map(move |(key, value)| Field { source: self.source, key: key.get_ref(), value })
    }

    /// Call this first: a misspelt key is a better complaint than the missing one that it stands for.
    pub fn allow(self, keys: &[&str]) -> Result<()> {
        match self.fields().find(|field| !keys.contains(&field.key)) {
            Some(field) => Err(field.error(format!("is not a key here; those are {}", keys.join(", ")))),
            None => Ok(()),
        }
    }

    pub fn get(self, key: &str) -> Option<Field<'a>> {
        self.fields().find(|field| field.key == key)
    }

    pub fn need(self, key: &str) -> Result<Field<'a>> {
        self.get(key).ok_or_else(|| self.source.error(self.offset, key, "is missing"))
    }

    pub fn read<T>(self, key: &str, read: impl FnOnce(Field<'a>) -> Result<T>) -> Result<Option<T>> {
        self.get(key).map(read).transpose()
    }

    /// Reads every item of a list. A missing list is an empty one.
    pub fn each<T>(self, key: &str, read: impl FnMut(Field<'a>) -> Result<T>) -> Result<Vec<T>> {
        self.read(key, Field::items)?.unwrap_or_default().into_iter().map(read).collect()
    }
}

/// A value, and the key that it stands under.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    source: &'a Source<'a>,
    key: &'a str,
    value: &'a Spanned<DeValue<'a>>,
}

impl<'a> Field<'a> {
    pub fn error(self, problem: impl Display) -> ScenarioError {
        self.source.error(self.value.span().start, self.key, problem)
    }

    pub fn must_be(self, what: impl Display) -> ScenarioError {
        let written = self.source.text[self.value.span()].lines().next().unwrap_or_default();
        self.error(format!("must be {what}, not {written}"))
    }

    pub fn table(self) -> Result<Table<'a>> {
        let entries = self.value.get_ref().as_table().ok_or_else(|| self.must_be("a table"))?;
        Ok(Table { source: self.source, entries, offset: self.value.span().start })
    }

    fn items(self) -> Result<Vec<Field<'a>>> {
        let items = self.value.get_ref().as_array().ok_or_else(|| self.must_be("a list"))?;
        Ok(items.iter().map(|value| Field { value, ..self }).collect())
    }

    pub fn text(self) -> Result<&'a str> {
        self.value.get_ref().as_str().ok_or_else(|| self.must_be("text in quotes"))
    }

    /// Of a file, from the scenario's folder.
    pub fn path(self) -> Result<std::path::PathBuf> {
        Ok(self.source.file.with_file_name("").join(self.text()?))
    }

    pub fn flag(self) -> Result<bool> {
        self.value.get_ref().as_bool().ok_or_else(|| self.must_be("true or false"))
    }

    pub fn one_of<T: Copy>(self, choices: &[(&str, T)]) -> Result<T> {
        let chosen = choices.iter().find(|(name, _)| self.value.get_ref().as_str() == Some(name));
        chosen.map(|&(_, choice)| choice).ok_or_else(|| {
            let names: Vec<_> = choices.iter().map(|(name, _)| format!("\"{name}\"")).collect();
            self.must_be(format!("one of {}", names.join(", ")))
        })
    }

    fn integer(self) -> Option<i128> {
        let integer = self.value.get_ref().as_integer()?;
        i128::from_str_radix(integer.as_str(), integer.radix()).ok()
    }

    pub fn whole<T: TryFrom<i128> + PartialOrd + Display>(self, range: RangeInclusive<T>) -> Result<T> {
        let whole = self.integer().and_then(|whole| T::try_from(whole).ok());
        whole
            .filter(|whole| range.contains(whole))
            .ok_or_else(|| self.must_be(format!("a whole number from {} to {}", range.start(), range.end())))
    }

    pub fn number(self, range: RangeInclusive<f64>) -> Result<f64> {
        let fraction = || self.value.get_ref().as_float()?.as_str().parse().ok();
        let number = self.integer().map(|whole| whole as f64).or_else(fraction);
        number
            .filter(|number| range.contains(number))
            .ok_or_else(|| self.must_be(format!("a number from {} to {}", range.start(), range.end())))
    }

    pub fn numbers<const N: usize>(self, range: RangeInclusive<f64>) -> Result<[f64; N]> {
        let shape = || self.must_be(format!("a list of {N} numbers"));
        let items = self.items().map_err(|_| shape())?;
        let numbers: Result<Vec<_>> = items.into_iter().map(|item| item.number(range.clone())).collect();
        numbers?.try_into().map_err(|_| shape())
    }

    /// `[least, most]`, in a unit that is `seconds` long.
    pub fn interval(self, seconds: f64) -> Result<RangeInclusive<Duration>> {
        match self.numbers(0.0..=MOST_SECONDS)?.map(|number| Duration::from_secs_f64(number * seconds)) {
            [least, most] if least <= most => Ok(least..=most),
            _ => Err(self.must_be("in rising order")),
        }
    }

    pub fn share(self) -> Result<f64> {
        self.number(0.0..=1.0)
    }

    pub fn millis(self) -> Result<Duration> {
        Ok(Duration::from_secs_f64(self.number(0.0..=60_000.0)? / 1000.0))
    }

    pub fn seconds(self) -> Result<Duration> {
        Ok(Duration::from_secs_f64(self.number(0.0..=MOST_SECONDS)?))
    }

    /// A time that is not zero.
    pub fn some_seconds(self) -> Result<Duration> {
        Ok(Duration::from_secs_f64(self.number(0.001..=MOST_SECONDS)?))
    }

    pub fn seconds_before(self, end: Duration) -> Result<Duration> {
        Some(self.seconds()?)
            .filter(|&time| time < end)
            .ok_or_else(|| self.must_be(format!("less than duration_s ({})", end.as_secs_f64())))
    }

    pub fn venue(self) -> Result<VenueFile> {
        let Source { file, text, .. } = self.source;
        if let Some(named) = self.table()?.get("file") {
            if let Some(other) = self.table()?.fields().find(|field| field.key != "file") {
                return Err(other.must_be("left out, as `file` takes its place"));
            }
            let path = named.path()?;
            let unreadable =
                |why| named.must_be(format!("a venue that can be read ({}: {why})", path.display()));
            let text = quayside_host::typed::venue_text(&path).map_err(unreadable)?;
            return VenueFile::from_toml(&path.to_string_lossy(), &text).map_err(ScenarioError::Venue);
        }
        VenueSpec::deserialize(ValueDeserializer::from(self.value.clone()))
            .map_err(|error| Flaw {
                span: error.span().unwrap_or(self.value.span()),
                problem: error.message().into(),
            })
            .and_then(|spec| spec.file())
            .map_err(|flaw| ScenarioError::Venue(flaw.in_file(&file.to_string_lossy(), text)))
    }

    pub fn point(self) -> Result<Place> {
        let [x, y] = self.numbers(-MOST_METRES..=MOST_METRES)?;
        Ok(Place::from_metres(x, y))
    }

    pub fn point_inside(self, venue: &Venue) -> Result<Place> {
        Some(self.point()?).filter(|&point| venue.bounds().contains(point)).ok_or_else(|| self.outside(venue))
    }

    /// A zone's name, or a rectangle.
    pub fn area(self, venue: &Venue) -> Result<Bounds> {
        if let Some(name) = self.value.get_ref().as_str() {
            return venue.zones.get(name).map(|zone| zone.rect).ok_or_else(|| {
                let zones: Vec<_> = venue.zones.keys().map(String::as_str).collect();
                self.must_be(format!("a rectangle or one of the venue's zones ({})", zones.join(", ")))
            });
        }
        match self.numbers(-MOST_METRES..=MOST_METRES)? {
            [x0, y0, x1, y1] if x0 <= x1 && y0 <= y1 => Ok(Bounds::from_metres([x0, y0, x1, y1])),
            _ => Err(self.must_be("a rectangle [x0, y0, x1, y1] with its south-west corner first")),
        }
    }

    pub fn area_inside(self, venue: &Venue) -> Result<Bounds> {
        let inside = |area: &Bounds| venue.bounds().union(*area) == venue.bounds();
        Some(self.area(venue)?).filter(inside).ok_or_else(|| self.outside(venue))
    }

    fn outside(self, venue: &Venue) -> ScenarioError {
        let (x, y) = (metres(venue.size.x), metres(venue.size.y));
        self.must_be(format!("inside the venue, which is {x} by {y} m"))
    }
}
