use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_host::{Config, misuse};
use quayside_store::archive::broadcast::Outlet;

use crate::site::{Pages, Scenery, content_type};

/// Puts the page that plays a broadcast beside its files, with the venue's scenery.
///
/// Any static server can then serve that place, and viewers open its watch/index.html.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside watch-page --config show/cluster.toml")]
pub struct Options {
    /// The cluster's file, whose [broadcast] names the place
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        let lacking = || {
            misuse!(
                "{} has no broadcast; add `broadcast = {{ to = \"broadcast\" }}` at its top",
                self.config.display()
            )
        };
        let place = config.broadcast.as_ref().ok_or_else(lacking)?.place(&config)?;
        anyhow::ensure!(BUILT_IN.are_built(), misuse!("{}", Pages::NOT_BUILT));
        let copied = Outlet::open(&place).and_then(|outlet| copy(&BUILT_IN, &config.beside(""), &outlet));
        copied.with_context(|| format!("cannot write to {place}"))?;
        println!("Serve {place}, and open watch/index.html there.");
        Ok(ExitCode::SUCCESS)
    }
}

pub const BUILT_IN: Pages = Pages { front: "/watch/", folder: None };

/// `world` is the folder that has the scenery. The page itself goes last, so that it names nothing which is not there.
pub fn copy(pages: &Pages, world: &Path, outlet: &Outlet) -> anyhow::Result<()> {
    let scenery =
        Scenery::in_world(world).all()?.into_iter().map(|(name, glb)| (format!("watch/scenery/{name}"), glb));
    let mut files = scenery.chain(pages.all_in("assets")).chain(pages.all_in("watch"));
    files.try_for_each(|(name, bytes)| outlet.replace(&name, content_type(&name), &bytes))
}
