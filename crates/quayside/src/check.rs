use std::path::{Path, PathBuf};
use std::process::ExitCode;

use quayside_rehearsal::report::Verdict;

/// Checks a rehearsal's record against the promises again, and writes report.json and report.html.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside check runs/club")]
pub struct Options {
    /// The --out folder of `rehearse`
    dir: PathBuf,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        check(&self.dir)
    }
}

pub fn check(folder: &Path) -> anyhow::Result<ExitCode> {
    let report = quayside_rehearsal::check::check(folder)?;
    println!("{report}\nThe whole report is in {}", folder.join("report.html").display());
    Ok(if report.verdict == Verdict::Pass { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
