//! The demo's set list. The page composes each song from its `tune` (`web/venue/src/sound/compose.ts`).

/// A minute holds a whole number of beats at any tempo. So bots, who count beats from the start of their script,
/// are in time in every song.
pub const SONG_S: u32 = 60;
/// Every second song has a vote on the encore between these seconds.
pub const VOTE_S: [f64; 2] = [35.0, 52.0];
pub const SONGS: usize = 8;
/// The page's songs have their chorus between these bars.
const CHORUS_BARS: [u32; 2] = [8, 24];

pub struct Song {
    pub title: &'static str,
    pub bpm: u32,
    colours: [&'static str; 2],
}

const REPERTOIRE: [Song; 4] = [
    Song { title: "Harbour Lights", bpm: 120, colours: ["#ff3d8b", "#2f9dff"] },
    Song { title: "Spring Tide", bpm: 128, colours: ["#ff8a2a", "#7a45ff"] },
    Song { title: "Slack Water", bpm: 112, colours: ["#ff4545", "#19c8d8"] },
    Song { title: "Last Ferry Home", bpm: 124, colours: ["#e04dff", "#3a6bff"] },
];

const PATTER: [&str; 4] = [
    "Good evening, Quayside!",
    "Everyone you see is really here. Go and bump into somebody.",
    "Get into the thick of it and surf. They will carry you.",
    "Bring a friend: the menu has a link that lands them beside you.",
];

impl Song {
    pub fn nth(nth: usize) -> &'static Song {
        &REPERTOIRE[nth % REPERTOIRE.len()]
    }

    /// When it starts and ends, in seconds.
    pub fn chorus(&self) -> [f64; 2] {
        CHORUS_BARS.map(|bar| f64::from(bar * 4 * 60) / f64::from(self.bpm))
    }
}

/// The games of a song, as the topics and the numbers of cues with their times. Each song begins by setting them all,
/// as the one before may have been cut short.
fn games(nth: usize) -> Vec<(f64, &'static str, usize)> {
    let ([chorus, after], is_second) = (Song::nth(nth).chorus(), nth % 2);
    let opening = [("balls", 6), ("glow", 1), ("pad", is_second), ("drop", 0), ("match", 0), ("vote", 0)];
    let later: &[_] = match is_second {
        0 => &[(chorus, "match", 1), (after, "match", 0)],
        _ => {
            &[(chorus, "drop", 1), (chorus + 10.0, "drop", 0), (VOTE_S[0], "vote", 1), (VOTE_S[1], "vote", 0)]
        }
    };
    // A set list may have only eight cues in a second.
    opening.into_iter().map(|(topic, number)| (1.5, topic, number)).chain(later.iter().copied()).collect()
}

/// The games are played around `middle`: metres east and north, and the floor's centimetres.
pub fn to_toml([x, y, floor]: [u32; 3]) -> String {
    let item = |nth| {
        let (song, patter) = (Song::nth(nth), PATTER[nth % PATTER.len()]);
        let (Song { title, bpm, colours: [warm, cool] }, [chorus, after]) = (song, song.chorus());
        let lights = |at: f64, [colour, second]: [&str; 2], drive: u8| {
            format!(
                "{{ at_s = {at}, topic = 'lights', data = {{ colour = '{colour}', second = '{second}', drive = {drive} }} }}"
            )
        };
        let mut cues = vec![
            format!("{{ topic = 'song', data = {{ title = '{title}', bpm = {bpm}, tune = {nth} }} }}"),
            lights(0.0, [warm, cool], 0),
            format!("{{ at_s = 3, for_s = 6, topic = 'announcement', data = {{ text = '{patter}' }} }}"),
            format!("{{ at_s = {chorus}, for_s = 0, topic = 'jump' }}"),
            lights(chorus, [warm, cool], 1),
            lights((chorus + after) / 2.0, [cool, warm], 1),
            lights(after, [warm, cool], 0),
            format!("{{ for_s = 0, topic = 'rules.middle', data = '{x} {y} {floor}' }}"),
        ];
        cues.extend(games(nth).into_iter().map(|(at, topic, number)| {
            format!("{{ at_s = {at}, for_s = 0, topic = 'rules.{topic}', data = '{number}' }}")
        }));
        format!("[[item]]\ntitle = '{title}'\nlength_s = {SONG_S}\ncues = [{}]\n", cues.join(",\n"))
    };
    (0..SONGS).map(item).collect()
}
