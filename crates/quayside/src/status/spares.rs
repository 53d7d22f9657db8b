//! Whether the spares could do what they are there for.

use quayside_cluster::Address;
use quayside_operations::change::ask_spares;
use quayside_server::Operator;

use super::Survey;

impl Survey {
    pub(super) fn with_spares(mut self, Operator { config, token, .. }: &Operator) -> Survey {
        let troubles = ask_spares(config, token);
        for (machine, trouble) in &troubles {
            self.spares.insert(machine.0, trouble.clone().unwrap_or("ready".into()));
            self.warnings.extend(
                trouble
                    .iter()
                    .map(|why| format!("the spare machine {} can take over nothing ({why})", machine.0)),
            );
        }
        let is_uncovered = |&&part: &&Address| {
            matches!(part, Address::Log(..))
                && config.spares_for(part).iter().all(|it| troubles[&it.machine].is_some())
        };
        let uncovered = Vec::from_iter(config.parts.keys().filter(is_uncovered).map(Address::to_string));
        if !uncovered.is_empty() && !troubles.is_empty() {
            self.warnings.push(format!("no spare is left that could take over {}", uncovered.join(", ")));
        }
        self
    }
}
