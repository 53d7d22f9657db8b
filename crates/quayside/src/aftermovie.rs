//! `replay --broadcast`.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use quayside_host::Config;
use quayside_host::config::{Broadcast, StorePlace, keep_apart};
use quayside_host::home::Home;
use quayside_rehearsal::replay;
use quayside_store::archive::History;
use quayside_store::archive::broadcast::{Breaks, Outlet, remake};
use quayside_world::{TICKS_PER_SECOND, Tick};

use crate::watch_page;

#[derive(clap::Args)]
#[group(id = "aftermovie")]
pub struct Options {
    // Gains a past show that any static server can carry. Off, because it writes the show to where others may see it, in the
    // place of checking it. Turn it on for an aftermovie, or to mend a broadcast. See journal/a-broadcast-of-files.md.
    /// Only make the broadcast's files, and the page that plays them, in this folder or s3://bucket/prefix
    #[arg(long, value_name = "PLACE", conflicts_with_all = ["pieces", "export", "calls", "serve"])]
    broadcast: Option<String>,
    /// The topics whose cues it shows [default: those of the cluster's file, or else jump,lights,song]
    #[arg(long, value_delimiter = ',', requires = "broadcast")]
    topics: Option<Vec<String>>,
    // Gains an aftermovie of a show that was played after a broadcast was switched off. Off, because that time may have been
    // meant to be private. Turn it on once you know that it was not. See journal/a-broadcast-of-files.md.
    /// Also show the times in which the broadcast had been switched off
    #[arg(long, requires = "broadcast")]
    with_breaks: bool,
}

impl Options {
    /// Nothing, unless it is asked for. `world` is what `replay` was given.
    pub fn make(&self, world: &Path, history: &History, after: Tick) -> Option<anyhow::Result<ExitCode>> {
        self.broadcast.as_ref().map(|place| self.make_in(place, world, history, after))
    }

    fn make_in(&self, place: &str, world: &Path, history: &History, after: Tick) -> anyhow::Result<ExitCode> {
        let place = StorePlace::parse(place, Path::new(""))?;
        keep_apart(&place, &replay::locate(world)?)?;
        keep_apart(&place, &StorePlace::Folder(world.into()))?;
        let file = Home(world.into()).config();
        let in_file =
            file.exists().then(|| Config::load(&file)).transpose()?.and_then(|config| config.broadcast);
        let asked = self.topics.as_ref().map(|topics| topics.iter().map(|it| it.trim().to_owned()).collect());
        let topics = asked.or(in_file.map(|it| it.topics)).unwrap_or_else(Broadcast::usual_topics);
        let breaks = if self.with_breaks { Breaks::Filmed } else { Breaks::LeftOut };
        let made = Outlet::open(&place).and_then(|mut outlet| {
            let made = remake(history, &mut outlet, topics, after, breaks)?;
            watch_page::copy(&watch_page::BUILT_IN, world, &outlet).map(|()| made)
        });
        let (index, lacks_a_break) = made.with_context(|| format!("cannot make the broadcast in {place}"))?;
        for show in &index.shows {
            let seconds = show.through.since(show.after) / TICKS_PER_SECOND;
            println!("Ticks {} to {}: {seconds} s", show.after.next(), show.through);
        }
        if lacks_a_break {
            println!(
                "The times in which the broadcast was switched off are left out. `--with-breaks` shows them."
            );
        }
        if index.shows.is_empty() {
            println!("History has nobody to show after tick {}.", index.after);
            return Ok(ExitCode::FAILURE);
        }
        println!("Serve {place}, and open watch/index.html there.");
        Ok(ExitCode::SUCCESS)
    }
}
