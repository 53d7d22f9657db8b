//! A show as files, for those who are not inside.

#[path = "../../../archive/src/broadcast/tests/screen.rs"]
mod screen;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_host::Config;
use quayside_host::config::{Broadcast, Size};
use quayside_operations::launcher::Signal;
use quayside_rehearsal::replay;
use quayside_store::archive::History;
use quayside_store::archive::broadcast::Index;
use quayside_wire::broadcast::{Aliases, Clip};
use quayside_world::Tick;
use quayside_world::scenes::quantile;

use self::screen::Screen;
use crate::generations::{run, succeed};
use crate::show::Show;
use crate::up::{Up, act};
use crate::worlds::archived;
use crate::{quayside, take_turn, wait_until};

fn index_in(folder: &Path) -> Option<Index> {
    Some(serde_json::from_slice(&fs::read(folder.join("index.json")).ok()?).unwrap())
}

fn wait_for_a_clip_after(tick: Tick, folder: &Path) -> Index {
    let mut index = None;
    wait_until("the broadcast goes on", || {
        index = index_in(folder).filter(|it| it.shows.last().is_some_and(|show| show.through > tick));
        index.is_some()
    });
    index.unwrap()
}

/// Every one that the index lists must be there.
fn clips(index: &Index, folder: &Path) -> Vec<Vec<u8>> {
    let lasts =
        index.shows.iter().flat_map(|show| (show.after + Clip::TICKS).through(show.through).step_by(30));
    lasts.map(|last| fs::read(folder.join(index.clip_name(last))).unwrap()).collect()
}

/// In any folder, whether or not the index lists it.
fn has_a_clip(place: &Path, last: Tick) -> bool {
    let mut folders = fs::read_dir(place.join("clips")).unwrap().map(|it| it.unwrap().file_name());
    folders.any(|folder| place.join(Clip::file_name(folder.to_str(), last)).exists())
}

/// As far as they can be read just now.
fn stored_ticks(config: &Config) -> Vec<Arc<TickEvents>> {
    let Ok(history) = History::of(config) else { return Vec::new() };
    let Ok(stretch) = history.last_stretch() else { return Vec::new() };
    let entries = history.follow(&stretch, Tick(0)).map_while(Result::ok).flat_map(|it| it.0.entries);
    entries.map(|it| it.tick_events).collect()
}

fn on_air() -> Option<Broadcast> {
    Some(Broadcast { to: "live".into(), topics: Broadcast::usual_topics() })
}

#[test]
fn a_broadcast_whose_writers_are_killed_again_and_again_has_no_gap_and_is_the_replay() {
    let size = Size { nodes: 3, gates: 1, gate_threads: Some(2), shards: 2, machines: 3 };
    let (mut show, config) = Show::open(size, &[]);
    let (home, archives) = (show.launcher.home.0.clone(), Vec::from_iter(config.layout.archives()));
    let live = home.join("live");
    assert!(!live.exists());
    succeed(&home, "operate --config cluster.toml cue song one");
    succeed(&home, "operate --config cluster.toml cue announcement for-Ada");
    wait_until("history has begun", || archived(&config) > Tick(0));
    show.launcher.config.broadcast = on_air();
    show.launcher.config.save().unwrap();
    let (mut through, mut seen) = (Tick(0), Vec::new());
    for victims in [&[0, 1, 2][..], &[0], &[1, 2], &[0, 1, 2], &[0], &[0, 1], &[0, 1, 2]] {
        victims.iter().for_each(|&nth| show.launcher.kill(archives[nth]));
        victims.iter().for_each(|&nth| show.launcher.start(archives[nth]).unwrap());
        let index = wait_for_a_clip_after(through + 30, &live);
        let now = clips(&index, &live);
        assert!(now.starts_with(&seen), "a file has changed");
        (through, seen) = (index.through, now);
    }
    let index = wait_for_a_clip_after(through, &live);
    assert!(index.after > Tick(0), "it shows the time before it was switched on");
    assert!(
        matches!(index.shows[..], [whole] if (whole.after, whole.through) == (index.after, index.through))
    );
    let remade = || {
        succeed(&home, &format!("replay . --broadcast again --from {}", index.after.0));
        index_in(&home.join("again")).unwrap().through >= index.through
    };
    wait_until("history has it all", || archived(&config) > index.through + 30 && remade());
    let files = clips(&index, &live);
    assert!(files == clips(&index, &home.join("again")), "the replay makes other files");

    let (mut screen, mut aliases, mut errors) = (Screen::default(), None, Vec::new());
    let played = Vec::from_iter(files.iter().map(|file| screen.play(file)));
    assert_eq!(Vec::from_iter(played.last().unwrap().cues.iter().map(|it| &*it.says.data)), ["one"]);
    let compare = |replay::Step { entry, world, .. }: replay::Step| {
        aliases = aliases.take().or(entry.tick_events.numbering.as_ref().map(Aliases::new));
        if (index.after.next()..=index.through).contains(&world.tick()) {
            errors.extend(screen.errors(world.tick(), world.bodies(), aliases.as_ref().unwrap()));
        }
    };
    replay::replay(&History::of(&config).unwrap(), replay::Options::default(), compare).unwrap();
    assert!(errors.len() > 30_000 && quantile(errors.into_iter().map(f64::from), 0.99) < 0.45);

    succeed(&home, "operate --config cluster.toml cue operator.off-air");
    let is_stored = stored_ticks(&config).iter().flat_map(|it| &it.calls).any(|it| it.action.goes_off_air());
    assert!(is_stored, "going off air was confirmed before a restore would find it");
    show.close();
}

#[test]
fn a_broadcast_goes_on_through_an_upgrade_and_replay_puts_back_a_lost_clip() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, live) = (folder.path(), folder.path().join("show/live"));
    let mut up = Up::start(folder, 2);
    up.config.broadcast = on_air();
    up.config.save().unwrap();
    up.stop(Signal::INT);
    let up = Up::start(folder, 2);
    let _fan = run(up.join());
    succeed(folder, "operate --config show/cluster.toml cue song one");
    wait_for_a_clip_after(archived(&up.config), &live);
    up.stop(Signal::INT);
    succeed(folder, "upgrade --data show --shards 2");
    let up = Up::start(folder, 2);
    let [old, new] = &History::of(&up.config).unwrap().stretches().unwrap()[..] else { panic!() };
    let index = wait_for_a_clip_after(new.start.0, &live);
    assert_eq!((index.shows[0].through.0, index.shows[1].after), (old.last.0 / 30 * 30, new.start.0));
    let files = clips(&index, &live);
    assert_eq!(&*Clip::decode(files.last().unwrap()).unwrap().cues[0].says.data, "one");
    up.stop(Signal::INT);

    fs::remove_file(live.join(index.clip_name(index.shows[0].through))).unwrap();
    succeed(folder, "replay show --broadcast show/live");
    assert!(clips(&index_in(&live).unwrap(), &live).starts_with(&files));
    for (line, words) in [
        ("show/live --topics song", "topics"),
        ("show", "private"),
        (".", "private"),
        ("absent/..", "private"),
    ] {
        let refusal = quayside(folder, &format!("replay show --broadcast {line}"));
        let said = String::from_utf8_lossy(&refusal.stderr);
        assert!(refusal.status.code() == Some(2) && said.contains(words), "{said}");
    }

    // A restored world has no broadcast until it is given one again.
    succeed(folder, "restore --store show/history --data restored/show");
    let up = Up::start(&folder.join("restored"), 2);
    let private = run(async { act(&up.join().await.0).await });
    wait_until("that is archived", || archived(&up.config) > private + 90);
    up.stop(Signal::INT);
    succeed(folder, "replay restored/show --broadcast show/live");
    let restored = History::in_folder(&folder.join("restored/show/history")).unwrap().last_stretch().unwrap();
    assert!(index_in(&live).unwrap().through <= restored.start.0);
}

#[test]
fn the_time_in_which_a_broadcast_was_switched_off_is_never_published() {
    let size = Size { nodes: 3, gates: 1, gate_threads: Some(2), shards: 2, machines: 3 };
    let (mut show, config) = Show::open(size, &[]);
    let home = show.launcher.home.0.clone();
    let live = home.join("live");
    let archives = Vec::from_iter(config.layout.archives());
    let mut switch = |broadcast, started: &[_]| {
        archives.iter().for_each(|&it| show.launcher.kill(it));
        show.launcher.config.broadcast = broadcast;
        show.launcher.config.save().unwrap();
        if show.launcher.config.broadcast.is_none() {
            let tick = || config.gates().find_map(|(gate, _)| show.status(gate).tick);
            let mut since = None;
            wait_until("the show has gone on before the log can be told", || {
                tick().is_some_and(|tick| tick > *since.get_or_insert(tick) + 60)
            });
        }
        started.iter().for_each(|&it| show.launcher.start(it).unwrap());
    };
    switch(on_air(), &archives);
    let first = wait_for_a_clip_after(Tick(0), &live);
    wait_until("history confirms that clip", || {
        stored_ticks(&config).iter().flat_map(|it| &it.announced).any(|it| it.0 >= first.through)
    });
    // The first archive is down for the whole of the break.
    switch(None, &archives[1..]);
    let (published, mut off, mut private) = (index_in(&live).unwrap(), None, Tick(0));
    wait_until("history has the switch", || {
        let mut ticks = stored_ticks(&config).into_iter();
        off = ticks.find(|it| it.off_air == Some(true)).map(|it| it.tick);
        let confirms = ticks.find(|it| it.announced.iter().any(|it| Some(it.0) > off.map(|off| off + 30)));
        private = archived(&config);
        confirms.is_some_and(|it| private >= it.tick)
    });
    let off = off.unwrap();
    switch(on_air(), &archives);
    wait_for_a_clip_after(private, &live);

    let lost = live.join(first.clip_name(first.through));
    fs::remove_file(&lost).unwrap();
    succeed(&home, "replay . --broadcast live");
    // A slow archive may put an older index back for a second.
    let shows = wait_for_a_clip_after(private, &live).shows;
    let before = stored_ticks(&config).into_iter().filter(|it| it.tick <= off);
    let last_kept = before.filter_map(|it| Some(it.announced.last()?.0)).max().unwrap();
    assert!(shows[0].after == first.shows[0].after && shows[0].through >= published.through, "{shows:?}");
    assert!(shows[0].through <= last_kept.min(off - 1) && shows[1].after >= private, "{shows:?}");
    assert!(lost.exists() && !has_a_clip(&live, private));
    for (flag, shows_it) in [("", false), (" --with-breaks", true)] {
        succeed(&home, &format!("replay . --broadcast movie{flag}"));
        for last in [last_kept + 30, Tick(off.0.next_multiple_of(30))] {
            assert_eq!(has_a_clip(&home.join("movie"), last), shows_it, "{last}, and off at {off}");
        }
    }
    show.close();
}

#[test]
fn a_released_worlds_history_makes_an_aftermovie() {
    let folder = crate::released::unpacked();
    succeed(folder.path(), "replay show --broadcast movie");
    let (movie, mut screen) = (folder.path().join("movie"), Screen::default());
    let played =
        Vec::from_iter(clips(&index_in(&movie).unwrap(), &movie).iter().map(|file| screen.play(file)));
    assert!(played.iter().flat_map(|clip| &clip.showings).any(|showing| !showing.fine.is_empty()));
}

#[test]
fn prune_deletes_a_broadcasts_old_clips_only_when_it_is_told_to() {
    let folder = crate::released::unpacked();
    let (folder, movie) = (folder.path(), folder.path().join("movie"));
    succeed(folder, "replay show --broadcast movie");
    let first = index_in(&movie).unwrap().shows[0].after + Clip::TICKS;
    for (option, stays) in [("", true), (" --broadcast movie", false)] {
        succeed(folder, &format!("prune show --older-than 0s --trust-clocks{option}"));
        let index = index_in(&movie).unwrap();
        assert_eq!([has_a_clip(&movie, first), index.lists(first)], [stays; 2]);
        assert!(!clips(&index, &movie).is_empty());
    }
}
