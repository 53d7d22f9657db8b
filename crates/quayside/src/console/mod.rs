//! What the console's page asks for, from a [`Live`] cluster or from a [`Recording`]: a board of figures,
//! and an overview of the crowd.

mod board;
mod chronicle;
mod live;
mod overview;
mod recording;

use std::io::{IsTerminal, stdout};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_host::keys::certificate;
use quayside_host::{Config, Misuse};
use quayside_operations::launcher::Interrupt;
use quayside_server::Operator;
use quayside_server::ask::Refused;

pub use self::live::Live;
pub use self::recording::Recording;
use crate::site::{BoxOffice, LOOPBACK, Pages, Reply, Route, Scenery, Site};

const BOARD: &str = "/api/console/board";
const OVERVIEW: &str = "/api/console/overview";
const ELEVATIONS: &str = "/api/console/elevations";
const CALL: &str = "/api/console/call";

/// Serves the console of a running cluster, and stays in front.
///
/// It needs the cluster's configuration file and keys/operator.token, and must reach the parts' monitors.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside console --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Serve it at this address, for stewards elsewhere: over HTTPS, with the gates' certificate [default: loopback]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    // Gains a way in with no login service. Off, because anyone on this computer gets a ticket, and the
    // console must hold the key that signs them. Turn it on to try a cluster out. No gain was measured. See
    // journal/the-page-and-the-demo.md for the page that it serves.
    /// Also serve the venue's page, and give a ticket to anyone on this computer who opens it. It needs keys/tickets.key
    #[arg(long, conflicts_with = "listen")]
    box_office: bool,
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
        let mut site = match self.listen {
            Some(interface) => {
                Site::bind(interface, self.page.port)?.secured(certificate::web_tls(&operator.config)?)
            }
            None => self.page.bind()?,
        };
        if self.box_office {
            site = site
                .with(BoxOffice::new(&operator.config)?)
                .with(Scenery::in_world(&operator.config.beside("")));
            if pages(self.page.pages.clone()).are_built() {
                println!("Play at {}/venue/", site.url()?);
            }
        }
        self.page.serve(site, Live::new(operator.clone(), None), Some(&operator.token))
    }
}

impl Page {
    pub fn bind(&self) -> anyhow::Result<Site> {
        Site::bind(LOOPBACK, self.port)
    }

    /// Serves until Ctrl-C. `token` is the one that `source` asks for.
    pub fn serve(
        self,
        site: Site,
        source: impl Route + 'static,
        token: Option<&str>,
    ) -> anyhow::Result<ExitCode> {
        let pages = pages(self.pages);
        if !pages.are_built() {
            eprintln!("{}", Pages::NOT_BUILT);
        }
        let interrupt = Interrupt::catch()?;
        println!("Open {}", link(&site.with(source).with(pages).open()?, token));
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
pub fn link(site: &str, token: Option<&str>) -> String {
    let fragment = token.filter(|_| stdout().is_terminal()).map(|token| format!("#{token}"));
    format!("{site}/console/{}", fragment.unwrap_or_default())
}

fn bytes(content: Vec<u8>) -> Reply {
    Reply::content("application/octet-stream", content)
}

fn failure(error: anyhow::Error) -> Reply {
    let status = error.downcast_ref::<Refused>().map(|refused| refused.status);
    Reply::text(status.unwrap_or(if error.is::<Misuse>() { 400 } else { 503 }), &format!("{error:#}"))
}
