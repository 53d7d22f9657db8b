use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use quayside_cluster::Address;
use quayside_host::{Config, listen, misuse};

/// Prints where something of the cluster's is on this machine, so that a script need not read the file itself.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  curl -gkf \"$(quayside locate --config show/cluster.toml ready gate-0)\""
)]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(subcommand)]
    what: What,
}

#[derive(clap::Subcommand)]
enum What {
    /// The folder of keys and certificates
    #[command(after_help = "Example:\n  quayside locate --config show/cluster.toml keys")]
    Keys,
    /// The URL that answers once a part is ready. For a gate with no monitor, once it listens
    #[command(after_help = "Example:\n  quayside locate --config show/cluster.toml ready gate-0")]
    Ready { part: Address },
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        match self.what {
            What::Keys => writeln!(stdout(), "{}", config.keys_folder().display())?,
            What::Ready { part } => writeln!(stdout(), "{}", readiness_url(&config, part)?)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn readiness_url(config: &Config, part: Address) -> anyhow::Result<String> {
    let post = config.post(part)?;
    match (&post.monitor, &post.public) {
        (Some(monitor), _) => {
            Ok(format!("http://{}/readyz", listen::from_here(monitor, &post.listen.monitor)?))
        }
        (None, Some(public)) => {
            let (interfaces, port) = listen::public(public, &post.listen.public)?;
            Ok(format!("https://{}/certificate", listen::dialled_at(interfaces[0], port)))
        }
        (None, None) => Err(misuse!("parts.{part} has no `monitor` address; give it one").into()),
    }
}
