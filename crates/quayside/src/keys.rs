use std::path::PathBuf;
use std::process::ExitCode;

use quayside_server::{Config, bundles, keys};

/// Makes the keys that a cluster lacks, as after adding a part to its file. No key is overwritten.
///
/// A self-signed certificate with under two days left is renewed. If your own has expired, that is an error.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside keys --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        bundles::check_holds_only_copies(&config)?;
        keys::make_missing(&config)?;
        println!("Every part has its keys in {}.", config.keys_folder().display());
        let bundles = bundles::folder(&config);
        if bundles.exists() {
            bundles::write_all(&config)?;
            println!(
                "The machines' bundles in {} are up to date. Copy each to its machine.",
                bundles.display()
            );
        }
        Ok(ExitCode::SUCCESS)
    }
}
