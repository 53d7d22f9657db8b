//! What the command must have seen before it says that a change is done.

use anyhow::{Context, ensure};
use quayside_cluster::Address;
use quayside_host::process::at_once;
use quayside_host::{Config, keys};
use quayside_server::Operator;

use super::watching::until;
use super::{Conductor, PATIENCE};
use crate::change::line::{Line, Signed};
use crate::change::orders::{Description, Order};
use crate::change::plan::says_the_same;
use crate::change::programs::sha256;

impl Conductor {
    /// For a change that has been decided. It waits until every machine has the new file, keys and program, and every gate
    /// that the change has started takes players. The error names each that does not.
    pub fn confirm(&self) -> anyhow::Result<()> {
        let (new, tls) = (&self.plan.new, keys::monitor_client(&self.plan.new)?);
        let (operator, authority) =
            (Operator::new(new.clone())?, sha256(&new.keys_folder().join(keys::AUTHORITY))?);
        let look_at = |Signed { line, .. }: &Signed| {
            let number = line.machine.0;
            let anew =
                Signed::open(Line::new(line.machine, &line.address, &tls), &self.token, self.change.id);
            let found: Description =
                anew.and_then(|it| it.ask(&Order::Describe, PATIENCE)).with_context(|| {
                    format!("machine {number} does not answer; it takes the change up when it starts")
                })?;
            let has_the_file =
                toml::from_str::<Config>(&found.config).is_ok_and(|it| says_the_same(&it, new));
            ensure!(
                has_the_file && found.build.sha256 == self.change.program && found.authority == authority,
                "machine {number} still has another file, program or keys; read its supervisor's output"
            );
            // Without a switch, each gate that was started has been awaited already.
            let is_awaited = |gate: &Address| {
                self.plan.switches
                    && self.plan.home_of(*gate) == line.machine
                    && new.parts[gate].monitor.is_some()
            };
            for gate in new.gates().map(|(gate, _)| gate).filter(is_awaited) {
                let is_open = operator.status(gate).is_ok_and(|it| it.ready);
                ensure!(is_open, "{gate} takes no players; read its log on machine {number}");
            }
            Ok(())
        };
        let doubts = at_once(self.lines.values(), |line| {
            let mut doubt = None;
            until(PATIENCE, || {
                doubt = look_at(line).err().map(|it: anyhow::Error| it.to_string());
                doubt.is_none().then_some(())
            });
            doubt
        });
        let doubts = Vec::from_iter(doubts.into_iter().flatten());
        ensure!(
            doubts.is_empty(),
            "the change has been decided, and is not undone, but:\n  {}",
            doubts.join("\n  ")
        );
        Ok(())
    }
}
