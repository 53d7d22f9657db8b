use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_host::config::StorePlace;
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
        println!("{}", advice(&config, &place));
        Ok(ExitCode::SUCCESS)
    }
}

/// A folder that is not given from the root is each archive's own, beside its machine's file.
fn advice(config: &Config, place: &StorePlace) -> String {
    let to = config.broadcast.as_ref().map_or("", |it| &it.to);
    if config.is_on_one_computer() || Path::new(to).is_absolute() || !matches!(place, StorePlace::Folder(_)) {
        return format!("Serve {place}, and open watch/index.html there.");
    }
    let machines = Vec::from_iter(config.layout.archives().map(|it| config.parts[&it].machine.0.to_string()));
    format!(
        "The page is in {place}, but each archive writes the broadcast to `{to}` beside its own cluster.toml. Copy all that is in \
         {place} there, on machine {}. Serve that folder, and open watch/index.html.",
        machines.join(" or ")
    )
}

pub const BUILT_IN: Pages = Pages { front: "/watch/", folder: None };

/// `world` is the folder that has the scenery. The page itself goes last, so that it names nothing which is not there.
pub fn copy(pages: &Pages, world: &Path, outlet: &Outlet) -> anyhow::Result<()> {
    let scenery =
        Scenery::in_world(world).all()?.into_iter().map(|(name, glb)| (format!("watch/scenery/{name}"), glb));
    let mut files = scenery.chain(pages.all_in("assets")).chain(pages.all_in("watch"));
    files.try_for_each(|(name, bytes)| outlet.replace(&name, content_type(&name), &bytes))
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Broadcast, Ports, Size};

    use super::*;

    #[test]
    fn only_a_place_that_has_the_broadcast_is_said_to_be_served() {
        let size = Size::for_machines(3, 4, 100, None);
        let mut config = Config::new("show/cluster.toml".into(), size.layout());
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7400)).unwrap();
        for (to, begins) in [
            ("/mnt/air", "Serve /mnt/air"),
            ("s3://air/now", "Serve s3://air"),
            ("air", "The page is in show/air, but"),
        ] {
            let broadcast =
                config.broadcast.insert(Broadcast { to: to.into(), ..Broadcast::default() }).clone();
            let said = advice(&config, &broadcast.place(&config).unwrap());
            assert!(said.starts_with(begins), "{said}");
        }
    }
}
