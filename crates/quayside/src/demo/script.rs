//! What the demo's bots do: a scenario whose places are scaled to the size of the crowd, and whose times are the set list's.

use std::ops::Range;

use quayside_world::{Bounds, Ground, Place, PlayerRole, Venue, metres};

use super::set_list::{SONG_S, Song, VOTE_S};
use super::stage::Stage;

/// Bodies a square metre: at 3 or 4, someone who asks to surf mostly finds too few hands.
const PIT_DENSITY: f64 = 4.6;
const PIT_SHARE: f64 = 0.75;
/// The pit's width over its depth.
const PIT_SHAPE: f64 = 1.3;
/// Each one's name, their look, by which the page hands them an instrument, and their place.
const BAND: [(&str, &str, [f64; 2]); 5] = [
    ("Nina", "vocals", [0.0, -1.2]),
    ("Theo", "guitar", [-4.0, -1.6]),
    ("Imani", "bass", [4.2, -1.6]),
    ("Jun", "drums", [2.0, -3.8]),
    ("Oskar", "keys", [-2.2, -3.6]),
];
/// With fewer bots than this, all are fans.
const FEWEST_FOR_A_BAND: u32 = 20;

#[derive(Clone, Copy)]
pub struct Script {
    pub players: u32,
    pub stage: Stage,
}

/// When in its song a cue starts and ends, in seconds, and its other keys.
type Cue = ([f64; 2], String);

/// The songs that one run of the bots plays, less the first `missed_s`.
pub struct Stint {
    pub songs: Range<usize>,
    pub missed_s: f64,
}

impl Script {
    /// Where visitors come in: in the thick of it, and far enough back to see the whole stage.
    pub fn landing(self) -> Bounds {
        let back = (self.pit_depth() * 0.6).clamp(6.0, 15.0);
        Bounds::from_metres(self.stage.rect([-2.0, back, 2.0, back + 2.0]))
    }

    /// Where the games are played: just in front of where visitors come in. See [`super::set_list::to_toml`].
    pub fn middle(self, venue: &Venue) -> [u32; 3] {
        let [x, y] = self.stage.point([0.0, (self.pit_depth() * 0.6 - 4.0).clamp(5.0, 10.0)]).map(f64::round);
        let floor = Ground::new(venue).floor_at(Place::from_metres(x, y), PlayerRole::Fan).unwrap_or(0);
        [x, y, 100.0 * metres(floor)].map(|it| it as u32)
    }

    /// Where a visitor comes on as the singer.
    pub fn microphone(self) -> Bounds {
        Bounds::from_metres(self.stage.rect(self.on_stage([1.6, -1.3], 0.4)))
    }

    /// It has no venue of its own.
    pub fn to_toml(self, seed: u64, stint: &Stint) -> String {
        let (stage, depth, in_pit) = (self.stage, self.pit_depth(), self.in_pit());
        let half = (depth * PIT_SHAPE / 2.0).min(60.0);
        let fans = |count, area, song: &dyn Fn(usize) -> Vec<Cue>| {
            let keys = "name = 'Fan'\nlink = { delay_ms = [15, 300], median_ms = 40, jitter_ms = 10 }";
            crowd(keys, count, stage.rect(area), stage.point([0.0, -stage.depth]), &stint.cues(song))
        };
        let mut crowds = vec![
            fans(in_pit, [-half, 0.0, half, depth], &|nth| self.in_the_pit(nth)),
            fans(self.fans() - in_pit, [-half * 1.7, 0.0, half * 1.7, depth * 1.4], &around_the_pit),
        ];
        crowds.extend(self.band().iter().map(|&(name, look, place)| {
            let keys = format!("name = '{name}'\nlook = '{look}'\nrole = 'performer'");
            let cues = stint.cues(&|nth| self.performing(nth, look, place));
            crowd(&keys, 1, stage.rect(self.on_stage(place, 0.25)), stage.point([0.0, 40.0]), &cues)
        }));
        let duration = stint.songs.len() as f64 * f64::from(SONG_S) - stint.missed_s;
        format!("name = 'demo'\nseed = {seed}\nduration_s = {duration}\n{}", crowds.concat())
    }

    fn band(self) -> &'static [(&'static str, &'static str, [f64; 2])] {
        if self.players < FEWEST_FOR_A_BAND { &[] } else { &BAND }
    }

    fn fans(self) -> u32 {
        self.players - self.band().len() as u32
    }

    fn in_pit(self) -> u32 {
        (f64::from(self.fans()) * PIT_SHARE).ceil() as u32
    }

    fn pit_depth(self) -> f64 {
        (f64::from(self.in_pit()) / PIT_DENSITY / PIT_SHAPE).sqrt().clamp(4.0, 100.0)
    }

    /// A square about a place, which is drawn in to fit a small stage.
    fn on_stage(self, [across, out]: [f64; 2], reach: f64) -> [f64; 4] {
        let scale = (self.stage.width / 14.0).min(self.stage.depth / 5.0).min(1.0);
        [across - reach, out - reach, across + reach, out + reach].map(|metres| metres * scale)
    }

    /// A verse with surfers and a mosh pit, a chorus in which all jump, a surge, and a pause to spread out.
    fn in_the_pit(self, nth: usize) -> Vec<Cue> {
        let (stage, depth, song) = (self.stage, self.pit_depth(), Song::nth(nth));
        let side = if nth.is_multiple_of(2) { 1.0 } else { -1.0 };
        let (x, y, reach) = (side * depth * 0.35, depth * 0.5, (depth * 0.16).min(5.0));
        let ring = stage.rect([x - reach, y - reach, x + reach, y + reach]);
        let romp = match nth % 4 {
            0 | 3 => format!("do = 'mosh', area = {ring:?}"),
            _ => format!("do = 'circle', centre = {:?}, radius = {reach}", stage.point([x, y])),
        };
        let surf = format!("do = 'surf', to = {:?}, share = 0.008", stage.point([0.0, 2.0]));
        let (bpm, [chorus, after], front) = (song.bpm, song.chorus(), stage.point([0.0, -stage.depth]));
        vec![
            ([4.0, chorus], format!("do = 'jump', bpm = {bpm}, share = 0.25")),
            ([3.0, 28.0], surf.clone()),
            ([10.0, 38.0], format!("{romp}, within = {ring:?}")),
            ([10.0, 38.0], format!("do = 'shove', per_s = 0.3, within = {ring:?}")),
            ([chorus, after], format!("do = 'jump', bpm = {bpm}, share = 0.8")),
            ([28.0, 54.0], surf),
            ([38.0, 46.0], format!("do = 'press', to = {front:?}, effort = 0.3, share = 0.4")),
            ([52.0, 60.0], "do = 'wander', share = 0.15".into()),
        ]
    }

    fn performing(self, nth: usize, look: &str, place: [f64; 2]) -> Vec<Cue> {
        let (song, home) = (Song::nth(nth), self.on_stage(place, 0.0));
        let walk = |to| format!("do = 'walk', to = {:?}, speed = 1", self.stage.point(to));
        // Outward, which leaves room for a visitor at the microphone.
        let stray = home[0] + [1.0, 2.5][nth % 2] * if home[0] > 0.0 { 1.0 } else { -1.0 };
        let steps = match look {
            "drums" | "keys" => Vec::new(),
            _ => vec![
                ([8.0, 12.0], walk([stray, home[1]])),
                (song.chorus(), format!("do = 'jump', bpm = {}", song.bpm)),
                ([53.0, 58.0], walk([home[0], home[1]])),
            ],
        };
        let poses = format!("do = 'stream', hz = 15, bytes = 16, bpm = {}", song.bpm);
        [steps, vec![([0.0, SONG_S.into()], poses)]].concat()
    }
}

fn around_the_pit(nth: usize) -> Vec<Cue> {
    let song = Song::nth(nth);
    let vote = |word: u8| {
        let at = VOTE_S[0] + 3.0 * f64::from(word);
        ([at, at + (nth % 2) as f64], format!("do = 'say', word = {word}, share = 0.{}", 2 * word))
    };
    vec![
        vote(1),
        vote(2),
        vote(3),
        ([2.0, song.chorus()[0]], "do = 'wander', share = 0.3".into()),
        (song.chorus(), format!("do = 'jump', bpm = {}, share = 0.5", song.bpm)),
        ([song.chorus()[1], 60.0], "do = 'wander', share = 0.3".into()),
    ]
}

impl Stint {
    fn cues(&self, song: &dyn Fn(usize) -> Vec<Cue>) -> String {
        let write = |nth: usize, (span, keys): Cue| {
            let begins = (nth - self.songs.start) as f64 * f64::from(SONG_S) - self.missed_s;
            let [from, to] = span.map(|time| (begins + time).max(0.0));
            (from + 0.1 < to).then(|| format!("  {{ at_s = {from}, for_s = {}, {keys} }},\n", to - from))
        };
        self.songs
            .clone()
            .flat_map(|nth| song(nth).into_iter().filter_map(move |it| write(nth, it)))
            .collect()
    }
}

/// Pressing with no effort only turns a bot that way. An idle one would look all about.
fn crowd(keys: &str, count: u32, spawn: [f64; 4], faces: [f64; 2], cues: &str) -> String {
    if count == 0 {
        return String::new();
    }
    format!(
        "\n[[crowd]]\n{keys}\ncount = {count}\nspawn = {spawn:?}\njoin_s = [0, 3]\nretry_s = 2\ninputs_per_s = 4\n\
         cues = [\n  {{ at_s = 0, do = 'press', to = {faces:?}, effort = 0 }},\n{cues}]\n"
    )
}

#[cfg(test)]
mod tests {
    use quayside_rehearsal::scenario::Scenario;
    use quayside_world::Venue;

    use super::*;

    #[test]
    fn the_script_is_a_valid_scenario_for_a_crowd_of_any_size_in_any_venue() {
        let east = "size = [40, 30]\nblocks = []\nzones = { stage = [34, 5, 40, 25] }";
        for plan in ["", east, "size = [12, 9]\nblocks = []\nzones = {}"] {
            let stage = Stage::set_up(&mut Venue::from_toml("venue", plan).unwrap());
            for (nth, players) in [1, 2, 20, 1_200, 8_000, 40_000].into_iter().enumerate() {
                let stint = Stint { songs: nth..8, missed_s: 9.5 * nth as f64 };
                let text = format!("{}\n[venue]\n{plan}", Script { players, stage }.to_toml(1, &stint));
                assert_eq!(Scenario::parse("set.toml".as_ref(), &text).unwrap().players(), players);
            }
        }
    }
}
