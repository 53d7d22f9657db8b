//! What the console's page asks for, from a [`Live`] cluster or from a [`Recording`]: a board of figures,
//! and an overview of the crowd.

mod board;
mod chronicle;
mod live;
mod overview;
mod recording;

use std::io::{IsTerminal, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_server::launcher::Interrupt;
use quayside_server::{Config, Operator};

pub use self::live::Live;
pub use self::recording::Recording;
use crate::site::{LOOPBACK, Pages, Reply, Route, Site};

const BOARD: &str = "/api/console/board";
const OVERVIEW: &str = "/api/console/overview";
const CALL: &str = "/api/console/call";

/// Serves the console of a running cluster, on this computer's loopback, and stays in front.
///
/// It needs the cluster's configuration file and keys/operator.token, and must reach the parts' monitors.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside console --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    page: Page,
}

#[derive(clap::Args)]
pub struct Page {
    /// The page's port, or 0 for any [default: 8080 if it is free]
    #[arg(long)]
    port: Option<u16>,
    /// Serve the page from this folder, not the one built into the program
    #[arg(long, value_name = "DIR")]
    pages: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let operator = Operator::new(Config::load(&self.config)?)?;
        self.page.serve(|| Ok((Live::new(operator.clone(), None), Some(operator.token))))
    }
}

impl Page {
    /// Serves until Ctrl-C. `open` gives what to show, and the token that it asks for.
    pub fn serve<R: Route + 'static>(
        self,
        open: impl FnOnce() -> anyhow::Result<(R, Option<String>)>,
    ) -> anyhow::Result<ExitCode> {
        let (site, pages) = (Site::bind(LOOPBACK, self.port)?, pages(self.pages));
        if !pages.are_built() {
            eprintln!("{}", Pages::NOT_BUILT);
        }
        let (source, token) = open()?;
        let interrupt = Interrupt::catch()?;
        println!("Open {}", link(site.with(source).with(pages).open()?, token.as_deref()));
        while !interrupt.has_come() {
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(ExitCode::SUCCESS)
    }
}

pub fn pages(folder: Option<PathBuf>) -> Pages {
    Pages { front: "/console/", folder }
}

/// The token is shown to a person, and kept out of logs. Without it the page asks.
pub fn link(site: SocketAddr, token: Option<&str>) -> String {
    let fragment = token.filter(|_| stdout().is_terminal()).map(|token| format!("#{token}"));
    format!("http://{site}/console/{}", fragment.unwrap_or_default())
}

fn bytes(content: Vec<u8>) -> Reply {
    Reply::content("application/octet-stream", content)
}

fn failure(error: anyhow::Error) -> Reply {
    Reply::text(if error.is::<quayside_server::Misuse>() { 400 } else { 503 }, &format!("{error:#}"))
}
