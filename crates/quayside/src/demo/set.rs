//! What the demo's bots do: a scenario in Quayside Plaza, whose places are scaled to the size of the crowd.

use quayside_world::Bounds;

/// The middle of the stage's front edge, in metres.
const STAGE: [f64; 2] = [100.0, 10.0];
/// Bodies a square metre: close enough to carry a surfer, and loose enough to walk through.
const PIT_DENSITY: f64 = 3.0;
const PIT_SHARE: f64 = 0.8;
/// The pit's width over its depth.
const PIT_SHAPE: f64 = 1.4;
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
        let back = (self.pit_depth() * 0.75).clamp(8.0, 19.0);
        Bounds::from_metres([STAGE[0] - 2.0, STAGE[1] + back, STAGE[0] + 2.0, STAGE[1] + back + 2.0])
    }

    pub fn script(self, seed: u64) -> String {
        let (depth, in_pit) = (self.pit_depth(), self.in_pit());
        let half = (depth * PIT_SHAPE / 2.0).min(60.0);
        let pit = rect([-half, 0.0, half, depth]);
        let behind = rect([-half * 1.5, depth, half * 1.5, (depth * 2.0).min(150.0)]);
        let songs = |song: &dyn Fn(u32) -> String| String::from_iter((0..SONGS).map(song));
        let crowds = [
            crowd("pit", in_pit, &pit, &songs(&|song| self.pit_song(song))),
            crowd("behind", self.players - in_pit, &behind, &songs(&song_behind)),
        ];
        format!("name = \"demo\"\nseed = {seed}\nduration_s = {}\n{}", SONGS * SONG_S, crowds.concat())
    }

    fn in_pit(self) -> u32 {
        (f64::from(self.players) * PIT_SHARE).ceil() as u32
    }

    fn pit_depth(self) -> f64 {
        (f64::from(self.in_pit()) / PIT_DENSITY / PIT_SHAPE).sqrt().clamp(4.0, 100.0)
    }

    /// A verse with surfers and a mosh pit, a chorus in which all jump, a surge, and a pause to spread out.
    fn pit_song(self, song: u32) -> String {
        let (depth, side) = (self.pit_depth(), if song.is_multiple_of(2) { 1.0 } else { -1.0 });
        let (x, y, reach) = (side * depth * 0.35, depth * 0.55, (depth * 0.16).min(5.0));
        let ring = rect([x - reach, y - reach, x + reach, y + reach]);
        let romp = match song % 4 {
            0 | 3 => format!("do = 'mosh', area = {ring}"),
            _ => format!("do = 'circle', centre = [{}, {}], radius = {reach}", STAGE[0] + x, STAGE[1] + y),
        };
        cues(
            song,
            [
                (0, "do = 'jump', bpm = 120, share = 0.35, for_s = 24".into()),
                (3, "do = 'surf', to = [100, 12], share = 0.008, for_s = 28".into()),
                (8, format!("{romp}, within = {ring}, for_s = 28")),
                (8, format!("do = 'shove', per_s = 0.3, within = {ring}, for_s = 28")),
                (24, "do = 'jump', bpm = 120, share = 0.8, for_s = 24".into()),
                (30, "do = 'surf', to = [100, 12], share = 0.008, for_s = 26".into()),
                (40, "do = 'press', to = [100, 0], effort = 0.3, share = 0.4, for_s = 8".into()),
                (50, "do = 'wander', share = 0.2, for_s = 10".into()),
            ],
        )
    }
}

fn song_behind(song: u32) -> String {
    cues(
        song,
        [
            (2, "do = 'wander', share = 0.4, for_s = 20".into()),
            (24, "do = 'jump', bpm = 120, share = 0.5, for_s = 24".into()),
            (48, "do = 'wander', share = 0.4, for_s = 12".into()),
        ],
    )
}

fn cues<const N: usize>(song: u32, cues: [(u32, String); N]) -> String {
    cues.map(|(at, cue)| format!("  {{ at_s = {}, {cue} }},\n", song * SONG_S + at)).concat()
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
        for players in [1, 2, 7, 1_200, 8_000, 40_000] {
            let scenario = Scenario::parse("set.toml".as_ref(), &Set { players }.script(1)).unwrap();
            assert_eq!(scenario.players(), players);
        }
    }
}
