//! A show that never ends. The log runs the set list, and the bots follow it, also when the console skips or pauses a song.

use std::fs;
use std::time::Duration;

use anyhow::bail;
use quayside_host::clock::wall_time;
use quayside_host::home::Home;
use quayside_host::process;
use quayside_operations::launcher::Child;
use quayside_server::Operator;
use quayside_server::api::cues::Programme;
use quayside_store::feed::record::Record;
use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::encore::{Encore, is_ours};
use super::script::{Script, Stint};
use super::set_list::{self, SONG_S, SONGS, Song};

const NAME: &str = "bots";
const PLAYERS_PER_CONNECTION: &str = "50";
/// Bots need this long to start.
const COUNT_IN: Duration = Duration::from_secs(1);
/// They cannot join in what is left of a song if it is less than this.
const LEAST_LEFT_S: f64 = 5.0;
pub const VENUE_FILE: &str = "demo.venue";

pub struct Crowd {
    script: Script,
    middle: [u32; 3],
    home: Home,
    operator: Operator,
    stints_begun: u64,
    playing: Option<Playing>,
    encore: Encore,
    has_loaded_games: bool,
}

struct Playing {
    bots: Child,
    /// Each song that their script has, and its first tick.
    songs: Vec<(usize, Tick)>,
}

impl Crowd {
    pub fn new(script: Script, middle: [u32; 3], home: Home, operator: Operator) -> Crowd {
        Crowd {
            script,
            middle,
            home,
            operator,
            stints_begun: 0,
            playing: None,
            encore: Encore::default(),
            has_loaded_games: false,
        }
    }

    /// While the cluster does not answer, it leaves things as they are.
    pub fn tend(&mut self) -> anyhow::Result<()> {
        match self.playing.as_mut().and_then(|playing| playing.bots.ended()) {
            _ if self.script.players == 0 => return Ok(()),
            Some(status) if !status.success() => {
                let log = fs::read_to_string(self.home.log(NAME))?;
                bail!("the bots ended ({status}): {}", log.lines().last().unwrap_or_default());
            }
            Some(_) => self.playing = None,
            None => {}
        }
        let Ok(programme) = self.operator.api.call::<Programme>("GET", "cues", "") else { return Ok(()) };
        let calls = || self.operator.api.call("GET", "calls?all=1", "").ok();
        let Some(is_wanted) = self.encore.is_wanted(programme.set_list.as_ref(), calls) else {
            return Ok(());
        };
        match programme.set_list {
            Some(set) if !set.paused && is_ours(&set) => {
                let since = (set.position_s * TICKS_PER_SECOND as f64).round() as i64;
                self.follow(set.item, Tick(programme.tick.saturating_add_signed(-since)))?;
            }
            None if self.playing.is_none() && is_wanted => self.run_set_list(),
            // They stay for a pause, after a stop, or for somebody else's set list.
            _ if self.playing.is_none() => {
                let bots =
                    self.start_bots(&Stint { songs: 0..SONGS, missed_s: 0.0 }, wall_time() + COUNT_IN)?;
                self.playing = Some(Playing { bots, songs: Vec::new() });
            }
            _ => {}
        }
        Ok(())
    }

    /// The games are loaded only once, as an operator may have put rules of their own in their place.
    fn run_set_list(&mut self) {
        let api = &self.operator.api;
        self.has_loaded_games =
            self.has_loaded_games || api.forward("PUT", "rules", None, quayside_rules::GAMES).is_ok();
        if self.has_loaded_games {
            let _ = api.call::<Record>("PUT", "set-list", &set_list::to_toml(self.middle));
        }
    }

    /// Starts the bots anew if their script does not have this song from this tick. They find their bodies again.
    fn follow(&mut self, song: usize, first: Tick) -> anyhow::Result<()> {
        if self.playing.as_ref().is_some_and(|playing| playing.songs.contains(&(song, first))) {
            return Ok(());
        }
        let Ok(cluster_state) = self.operator.cluster_state() else { return Ok(()) };
        let (began, beat) = (cluster_state.schedule.start_of(first), 60.0 / f64::from(Song::nth(song).bpm));
        let missed_s = ((wall_time() + COUNT_IN).since(began).as_secs_f64() / beat).ceil() * beat;
        if missed_s > f64::from(SONG_S) - LEAST_LEFT_S {
            return Ok(());
        }
        // From the middle of a song, the next one's beats would not be in step with the script's start.
        let stint = Stint { songs: song..if missed_s > 0.0 { song + 1 } else { SONGS }, missed_s };
        let first_of =
            |nth| (nth, Tick(first.0 + (nth - song) as u64 * u64::from(SONG_S) * TICKS_PER_SECOND));
        self.playing = None;
        let bots = self.start_bots(&stint, began + Duration::from_secs_f64(missed_s))?;
        self.playing = Some(Playing { bots, songs: stint.songs.map(first_of).collect() });
        Ok(())
    }

    fn start_bots(&mut self, stint: &Stint, start: Time) -> anyhow::Result<Child> {
        let (file, script) = (self.home.0.join("set.toml"), self.script.to_toml(self.stints_begun, stint));
        fs::write(&file, format!("{script}\n[venue]\nfile = '{VENUE_FILE}'\n"))?;
        self.stints_begun += 1;

        let mut command = process::child(&std::env::current_exe()?);
        command.arg("bots").arg(file).arg("--config").arg(self.home.config());
        command.arg("--out").arg(self.home.0.join(NAME));
        command.args(["--start", &start.0.to_string(), "--players-per-connection", PLAYERS_PER_CONNECTION]);
        Ok(Child::spawn(&mut command, &self.home.log(NAME))?)
    }
}
