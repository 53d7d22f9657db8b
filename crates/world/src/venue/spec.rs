//! A venue as an operator writes it: TOML, in metres.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::LONGEST_SIDE_M;
use crate::access::Entrant;
use crate::{Access, Block, Bounds, Heights, Place, PlayerRole, Terrain, Venue, Zone, fnv1a, metres, units};

const SHORTEST_SIDE_M: f64 = 1.0;
const THINNEST_BLOCK_M: f64 = 0.1;
const TALLEST_BLOCK_M: f64 = 1_000.0;
/// One could jump onto a zone that was much lower.
const LOWEST_ZONE_M: f64 = 1.0;
/// So that a block from 0.2 to 0.3 counts as 0.1 thick, also once its corners are rounded to units.
const ROUNDING_M: f64 = 2e-5;

/// The `[venue]` table of a scenario, or the whole of a venue file.
///
/// What is left out is as in Quayside Plaza, except that a venue with a size of its own has no stage, and
/// only those of the Plaza's zones that fit.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VenueSpec {
    size: Option<Numbers>,
    /// Each a rectangle or a [`ZoneSpec`].
    zones: Option<BTreeMap<String, Spanned<toml::Value>>>,
    blocks: Option<Vec<BlockSpec>>,
    baked: Option<BakedSpec>,
}

#[derive(Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = "a rectangle, or a table of rect, admits, calm, outline and heights"
)]
struct ZoneSpec {
    rect: Vec<f64>,
    #[serde(default)]
    outline: Vec<[f64; 2]>,
    heights: Option<Vec<f64>>,
    admits: Option<BTreeSet<Entrant>>,
    // Gains a place where nobody shoves, is shoved or surfs. Off, because a pit wants all three. Turn it on
    // for families, or a way out. No gain was measured. See journal/the-shape-of-a-venue.md.
    #[serde(default)]
    calm: bool,
}

/// What `quayside venue import` writes, in base 64.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct BakedSpec {
    terrain: Spanned<String>,
    scenery: Option<Spanned<String>>,
}

/// All that a venue file holds.
#[derive(Clone, Debug, PartialEq)]
pub struct VenueFile {
    pub venue: Venue,
    /// The binary glTF that shows it. The cluster knows only its hash.
    pub scenery: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct BlockSpec {
    rect: Numbers,
    height: Spanned<f64>,
    underside: Option<Spanned<f64>>,
}

/// Not an array, which would be read from a list that is too long without a word.
type Numbers = Spanned<Vec<f64>>;

/// A value that cannot be, and the bytes of the file that hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flaw {
    pub span: Range<usize>,
    pub problem: String,
}

/// A flaw as its author needs to hear of it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{file}:{line}: {}{problem}", if key.is_empty() { String::new() } else { format!("`{key}`: ") })]
pub struct FileError {
    pub file: String,
    pub line: usize,
    /// Like `venue.blocks[2].height`. Empty if the flaw is in no value.
    pub key: String,
    pub problem: String,
}

impl Flaw {
    pub fn of<T>(value: &Spanned<T>, problem: impl Into<String>) -> Flaw {
        Flaw { span: value.span(), problem: problem.into() }
    }

    /// Reads any TOML document.
    pub fn parse<T: DeserializeOwned>(text: &str) -> Result<T, Flaw> {
        toml::from_str(text).map_err(|error| Flaw {
            span: error.span().unwrap_or(0..0),
            problem: super::pasted_character(text, &error).unwrap_or_else(|| error.message().to_owned()),
        })
    }

    /// Finds the line and the key in `text`, which is what was parsed.
    pub fn in_file(self, file: &str, text: &str) -> FileError {
        let line = 1 + text.bytes().take(self.span.start).filter(|&byte| byte == b'\n').count();
        let document = DeValue::Table(DeTable::parse_recoverable(text).0.into_inner());
        let path = path_to(&document, &self.span).unwrap_or_default();
        let key = path.trim_start_matches('.').to_owned();
        FileError { file: file.to_owned(), line, key, problem: self.problem }
    }
}

/// The path to the innermost key or value that covers `span`.
fn path_to(value: &DeValue, span: &Range<usize>) -> Option<String> {
    let covers = |outer: Range<usize>| outer.start <= span.start && span.end <= outer.end;
    let within = |value: &Spanned<DeValue>| {
        path_to(value.get_ref(), span).or_else(|| covers(value.span()).then(String::new))
    };
    match value {
        DeValue::Table(table) => table.iter().find_map(|(key, value)| {
            let rest = within(value).or_else(|| covers(key.span()).then(String::new))?;
            Some(format!(".{}{rest}", key.get_ref()))
        }),
        DeValue::Array(items) => {
            items.iter().enumerate().find_map(|(index, item)| Some(format!("[{index}]{}", within(item)?)))
        }
        _ => None,
    }
}

impl VenueSpec {
    pub fn venue(&self) -> Result<Venue, Flaw> {
        let mut venue = Venue::plaza();
        venue.zones.remove("stage");
        if let Some(size) = &self.size {
            let size = read_size(size)?;
            if size != venue.size {
                venue.blocks.clear();
            }
            venue.size = size;
            venue.zones.retain(|_, zone| zone.rect.max.x <= size.x && zone.rect.max.y <= size.y);
        }
        if let Some(zones) = &self.zones {
            let read = |(name, zone): (&String, &Spanned<_>)| {
                Ok((name.clone(), read_zone(zone.get_ref(), &venue).map_err(|why| Flaw::of(zone, why))?))
            };
            venue.zones = zones.iter().map(read).collect::<Result<_, Flaw>>()?;
        }
        if let Some(blocks) = &self.blocks {
            venue.blocks = blocks.iter().map(|block| block.read(&venue)).collect::<Result<_, _>>()?;
        }
        if let Some(BakedSpec { terrain, .. }) = &self.baked {
            let read = Terrain::from_bytes(decode(terrain)?);
            venue.terrain = read.map_err(|why| Flaw::of(terrain, format!("{why}; import it again")))?;
        }
        Ok(venue.with_stage_kept())
    }

    pub fn file(&self) -> Result<VenueFile, Flaw> {
        let venue = self.venue()?;
        let read = |text| match decode(text)? {
            scenery if venue.terrain.scenery() == Some(fnv1a(&scenery)) => Ok(scenery),
            _ => Err(Flaw::of(text, "is not what the terrain was made from; import it again")),
        };
        let scenery = self.baked.as_ref().and_then(|baked| baked.scenery.as_ref()).map(read).transpose()?;
        Ok(VenueFile { venue, scenery })
    }
}

impl VenueFile {
    /// `file` is its name, for errors.
    pub fn from_toml(file: &str, text: &str) -> Result<VenueFile, FileError> {
        Flaw::parse(text).and_then(|spec: VenueSpec| spec.file()).map_err(|flaw| flaw.in_file(file, text))
    }
}

fn decode(text: &Spanned<String>) -> Result<Vec<u8>, Flaw> {
    BASE64_STANDARD.decode(text.get_ref()).map_err(|_| Flaw::of(text, "is damaged; import it again"))
}

fn read_zone(written: &toml::Value, venue: &Venue) -> Result<Zone, String> {
    let why = |error: toml::de::Error| error.message().to_owned();
    if written.is_array() {
        return venue.rect(&written.clone().try_into::<Vec<f64>>().map_err(why)?).map(Zone::open);
    }
    let ZoneSpec { rect, outline, heights, admits, calm } = written.clone().try_into().map_err(why)?;
    let admits = admits.as_ref().map(Access::of);
    let zone = Zone {
        rect: venue.rect(&rect)?,
        outline: outline.into_iter().map(|[x, y]| Place::from_metres(x, y)).collect(),
        heights: heights.as_deref().map_or(Ok(Heights::ALL), read_heights)?,
        admits: admits.map_or(PlayerRole::ALL.into(), Access::roles),
        passes: admits.map_or(0, Access::passes),
        calm,
    };
    match zone.has_sound_outline() {
        true => Ok(zone),
        false => {
            Err("an outline is a convex polygon inside `rect`, with its corners anticlockwise".to_owned())
        }
    }
}

fn read_heights(written: &[f64]) -> Result<Heights, String> {
    let heights = match *written {
        _ if !written.iter().all(|it| (0.0..=TALLEST_BLOCK_M).contains(it)) => None,
        [bottom] => Some(Heights { bottom: units(bottom), ..Heights::ALL }),
        [bottom, top] => Some(Heights { bottom: units(bottom), top: units(top) }),
        _ => None,
    };
    heights.filter(|&it| are_sound(it)).ok_or_else(|| {
        format!("`heights` is [bottom] or [bottom, top], from 0 to {TALLEST_BLOCK_M} m and at least {LOWEST_ZONE_M} m apart")
    })
}

fn are_sound(Heights { bottom, top }: Heights) -> bool {
    let tallest = units(TALLEST_BLOCK_M);
    (0..=tallest).contains(&bottom)
        && (top == Heights::ALL.top || (bottom + units(LOWEST_ZONE_M - ROUNDING_M)..=tallest).contains(&top))
}

fn read_size(size: &Numbers) -> Result<Place, Flaw> {
    let fits = |side| (SHORTEST_SIDE_M..=LONGEST_SIDE_M).contains(&side);
    match size.get_ref()[..] {
        [x, y] if fits(x) && fits(y) => Ok(Place::from_metres(x, y)),
        _ => Err(Flaw::of(size, format!("write [x, y], each from {SHORTEST_SIDE_M} to {LONGEST_SIDE_M} m"))),
    }
}

fn is_thick_enough(Bounds { min, max }: Bounds) -> bool {
    (max.x - min.x).min(max.y - min.y) >= units(THINNEST_BLOCK_M - 2.0 * ROUNDING_M)
}

impl BlockSpec {
    fn read(&self, venue: &Venue) -> Result<Block, Flaw> {
        let rect = venue.read_rect(&self.rect)?;
        if !is_thick_enough(rect) {
            return Err(Flaw::of(&self.rect, format!("a block must be at least {THINNEST_BLOCK_M} m thick")));
        }
        let height = *self.height.get_ref();
        if !(height > 0.0 && height <= TALLEST_BLOCK_M) {
            return Err(Flaw::of(&self.height, format!("must be above 0 and at most {TALLEST_BLOCK_M} m")));
        }
        if let Some(underside) = self.underside.as_ref().filter(|it| !(0.0..height).contains(it.get_ref())) {
            return Err(Flaw::of(
                underside,
                "must be at least 0, and below the block's `height`, which is that of its top",
            ));
        }
        let underside = self.underside.as_ref().map_or(0, |it| units(*it.get_ref()));
        Ok(Block { rect, height: units(height), underside })
    }
}

impl Venue {
    /// Reads a venue file. `file` is its name, for errors.
    pub fn from_toml(file: &str, text: &str) -> Result<Venue, FileError> {
        VenueFile::from_toml(file, text).map(|file| file.venue)
    }

    /// For a venue that was read from `text`, and is to replace `now`. A text that has been cut short still reads as a
    /// venue, since what is left out is as in the Plaza. Says what to change if that would lose anything.
    pub fn check_is_whole(&self, text: &str, now: &Venue) -> Result<(), String> {
        let VenueSpec { zones, blocks, .. } = Flaw::parse(text).map_err(|flaw| flaw.problem)?;
        let lacks = match (zones, blocks) {
            (None, None) => "neither `zones` nor `blocks`",
            (None, _) if self.zones != now.zones => "no `zones`",
            (_, None) if self.blocks != now.blocks => "no `blocks`",
            _ => return Ok(()),
        };
        Err(format!(
            "it replaces the whole venue, but has {lacks}; see that it is sent whole and with its line ends, or write \
             `zones = {{}}` or `blocks = []` for none"
        ))
    }

    /// Whether a venue file could have described it. One that comes any other way must be asked.
    pub fn is_valid(&self) -> bool {
        let fits = |side| (units(SHORTEST_SIDE_M)..=units(LONGEST_SIDE_M)).contains(&side);
        let is_inside = |Bounds { min, max }: Bounds| {
            (0..=max.x).contains(&min.x)
                && (0..=max.y).contains(&min.y)
                && max.x <= self.size.x
                && max.y <= self.size.y
        };
        let is_sound = |&Block { rect, height, underside }: &Block| {
            is_inside(rect)
                && is_thick_enough(rect)
                && (0..=units(TALLEST_BLOCK_M)).contains(&height)
                && (0..=height).contains(&underside)
        };
        fits(self.size.x)
            && fits(self.size.y)
            && self
                .zones
                .values()
                .all(|zone| is_inside(zone.rect) && zone.has_sound_outline() && are_sound(zone.heights))
            && self.blocks.iter().all(is_sound)
    }

    /// The rectangle `[x0, y0, x1, y1]`, in metres, if it is inside this venue. If not, what to change.
    pub fn rect(&self, corners: &[f64]) -> Result<Bounds, String> {
        let &[x0, y0, x1, y1] = corners else {
            return Err(format!("a rectangle is [x0, y0, x1, y1], but this has {} numbers", corners.len()));
        };
        if !(x0 < x1 && y0 < y1) {
            return Err("a rectangle is [x0, y0, x1, y1], with x0 below x1 and y0 below y1".to_owned());
        }
        let rect = Bounds::from_metres([x0, y0, x1, y1]);
        if self.bounds().union(rect) != self.bounds() {
            let (x, y) = (metres(self.size.x), metres(self.size.y));
            return Err(format!("reaches outside the venue, which is [0, 0, {x:.2}, {y:.2}]"));
        }
        Ok(rect)
    }

    /// The zone of this name. If there is none, what to change.
    pub fn zone(&self, name: &str) -> Result<Bounds, String> {
        self.zones.get(name).map(|zone| zone.rect).ok_or_else(|| {
            format!("the venue has no zone {name:?}; its zones are {:?}", Vec::from_iter(self.zones.keys()))
        })
    }

    fn read_rect(&self, corners: &Numbers) -> Result<Bounds, Flaw> {
        self.rect(corners.get_ref()).map_err(|problem| Flaw::of(corners, problem))
    }
}
