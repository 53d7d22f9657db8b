//! What the demo's bots do: a scenario in Quayside Plaza, whose places are scaled to the size of the crowd.

use quayside_wire::Time;
use quayside_world::Bounds;

/// The middle of the stage's front edge, in metres.
const STAGE: [f64; 2] = [100.0, 10.0];
/// Bodies a square metre: at 3 or 4, someone who asks to surf mostly finds too few hands.
const PIT_DENSITY: f64 = 4.6;
const PIT_SHARE: f64 = 0.7;
/// The pit's width over its depth.
const PIT_SHAPE: f64 = 1.1;
/// Pressing with no effort only turns a bot that way. An idle one would look all about.
const WATCH: &str = "do = 'press', to = [100, 0], effort = 0";
const SONGS: u32 = 8;
const SONG_S: u32 = 64;

#[derive(Clone, Copy)]
pub struct Set {
    pub players: u32,
}

impl Set {
    /// Where visitors come in: in the thick of it, and far enough back to see the whole stage.
    pub fn landing(self) -> Bounds {
        let back = (self.pit_depth() * 0.65).clamp(6.0, 19.0);
        Bounds::from_metres([STAGE[0] - 2.0, STAGE[1] + back, STAGE[0] + 2.0, STAGE[1] + back + 2.0])
    }

    /// Songs follow each other on the venue's clock, by which the page's lights go too.
    pub fn script(self, seed: u64, start: Time) -> String {
        let (depth, in_pit) = (self.pit_depth(), self.in_pit());
        let half = (depth * PIT_SHAPE / 2.0).min(60.0);
        let pit = rect([-half, 0.0, half, depth]);
        let wide = (half * 1.9).min(99.0);
        let around = rect([-wide, 0.0, wide, (depth * 1.5).min(150.0)]);
        let missed = (start.0 % (u64::from(SONG_S) * 1_000_000)) as f64 / 1e6;
        let crowds = [
            crowd("pit", in_pit, &pit, &cues(|song| self.pit_song(song), missed)),
            crowd("around", self.players - in_pit, &around, &cues(|_| song_around(), missed)),
        ];
        format!(
            "name = \"demo\"\nseed = {seed}\nduration_s = {}\n{}",
            f64::from(SONGS * SONG_S) - missed,
            crowds.concat()
        )
    }

    fn in_pit(self) -> u32 {
        (f64::from(self.players) * PIT_SHARE).ceil() as u32
    }

    fn pit_depth(self) -> f64 {
        (f64::from(self.in_pit()) / PIT_DENSITY / PIT_SHAPE).sqrt().clamp(4.0, 100.0)
    }

    /// A verse with surfers and a mosh pit, a chorus in which all jump, a surge, and a pause to spread out.
    fn pit_song(self, song: u32) -> Vec<Cue> {
        let (depth, side) = (self.pit_depth(), if song.is_multiple_of(2) { 1.0 } else { -1.0 });
        let (x, y, reach) = (side * depth * 0.35, depth * 0.55, (depth * 0.16).min(5.0));
        let ring = rect([x - reach, y - reach, x + reach, y + reach]);
        let romp = match song % 4 {
            0 | 3 => format!("do = 'mosh', area = {ring}"),
            _ => format!("do = 'circle', centre = [{}, {}], radius = {reach}", STAGE[0] + x, STAGE[1] + y),
        };
        vec![
            (0, 24, "do = 'jump', bpm = 120, share = 0.35".into()),
            (3, 28, "do = 'surf', to = [100, 12], share = 0.008".into()),
            (8, 28, format!("{romp}, within = {ring}")),
            (8, 28, format!("do = 'shove', per_s = 0.3, within = {ring}")),
            (24, 24, "do = 'jump', bpm = 120, share = 0.8".into()),
            (30, 26, "do = 'surf', to = [100, 12], share = 0.008".into()),
            (40, 8, "do = 'press', to = [100, 0], effort = 0.3, share = 0.4".into()),
            (50, 10, "do = 'wander', share = 0.2".into()),
        ]
    }
}

fn song_around() -> Vec<Cue> {
    vec![
        (2, 20, "do = 'wander', share = 0.4".into()),
        (24, 24, "do = 'jump', bpm = 120, share = 0.5".into()),
        (48, 12, "do = 'wander', share = 0.4".into()),
    ]
}

/// When in its song a cue starts, for how many seconds it holds, and its other keys.
type Cue = (u32, u32, String);

/// The cues of every song, less what is over once `missed` seconds of the first have been played.
fn cues(song: impl Fn(u32) -> Vec<Cue>, missed: f64) -> String {
    let write = |nth: u32, (at, lasts, keys): Cue| {
        let [from, to] = [at, at + lasts].map(|time| (f64::from(nth * SONG_S + time) - missed).max(0.0));
        (from < to).then(|| format!("  {{ at_s = {from}, for_s = {}, {keys} }},\n", to - from))
    };
    (0..SONGS).flat_map(|nth| song(nth).into_iter().filter_map(move |cue| write(nth, cue))).collect()
}

fn crowd(name: &str, count: u32, spawn: &str, cues: &str) -> String {
    if count == 0 {
        return String::new();
    }
    format!(
        "\n[[crowd]]\nname = '{name}'\ncount = {count}\nspawn = {spawn}\njoin_s = [0, 3]\nretry_s = 2\n\
         inputs_per_s = 4\nlink = {{ delay_ms = [15, 300], median_ms = 40, jitter_ms = 10 }}\n\
         cues = [\n  {{ at_s = 0, {WATCH} }},\n{cues}]\n"
    )
}

/// From metres out from the middle of the stage's edge.
fn rect([x0, y0, x1, y1]: [f64; 4]) -> String {
    format!("{:.1?}", [STAGE[0] + x0, STAGE[1] + y0, STAGE[0] + x1, STAGE[1] + y1])
}

#[cfg(test)]
mod tests {
    use quayside_rehearsal::scenario::Scenario;

    use super::*;

    #[test]
    fn the_set_is_a_valid_scenario_for_a_crowd_of_any_size() {
        for (players, start) in [1, 2, 7, 1_200, 8_000, 40_000].into_iter().zip((0..).step_by(12_500_000)) {
            let scenario =
                Scenario::parse("set.toml".as_ref(), &Set { players }.script(1, Time(start))).unwrap();
            assert_eq!(scenario.players(), players);
        }
    }
}
