use std::path::PathBuf;
use std::process::ExitCode;

use quayside_cluster::Address;
use quayside_host::{Config, bundles, keys};

/// Makes the keys that a cluster lacks, as after adding a part to its file. No key is overwritten, but by --replace.
///
/// If the gates have a certificate of yours and it has expired, that is an error.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside keys --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Give these parts new keys, and shut out all their earlier ones, as when a machine is stolen or retired
    #[arg(long, value_name = "PART,...", value_delimiter = ',')]
    replace: Vec<Address>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        quayside_operations::change::finish_earlier_change(&self.config)?;
        let config = Config::load(&self.config)?;
        bundles::check_holds_only_copies(&config)?;
        // No fault of the file may hold up the shutting out of a key.
        if self.replace.is_empty() {
            config.check_ports_differ()?;
        }
        keys::replace(&config, &self.replace)?;
        for part in &self.replace {
            println!("Each part shuts out the earlier keys of {part} once it has the new authority.pem.");
            if config.parts.contains_key(part) {
                println!("Start {part} again, with its new key.");
            }
        }
        println!("Every part has its keys in {}.", config.keys_folder().display());
        let bundles = config.bundles_folder();
        if bundles.exists() {
            bundles::write_all(&config)?;
            println!(
                "The machines' bundles in {} are up to date. Copy each to its machine.",
                bundles.display()
            );
        }
        if self.replace.is_empty() {
            quayside_host::keys::certificate::check_certificate(&config)?;
        } else {
            warn_of_certificate(&config);
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// The gates may have had theirs renewed on their machines, so the operator's copy holds up no other work.
pub fn warn_of_certificate(config: &Config) {
    if let Err(error) = quayside_host::keys::certificate::check_certificate(config) {
        eprintln!(
            "Warning: {error:#}. The bundles have that copy. So keep the public.pem and public.key that a gate's machine \
             has, and give a new gate's machine current ones before you start it."
        );
    }
}
