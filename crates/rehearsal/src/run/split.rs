//! Keeps a rehearsal's servers and its bots on separate cores, so that neither can starve the other.

use quayside_host::{Misuse, misuse};
use quayside_operations::launcher::Cores;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreSplit {
    pub servers: Cores,
    pub bots: Cores,
}

impl CoreSplit {
    /// A side that is not given has the rest of the `allowed` cores. With neither, there is no split.
    pub fn new(allowed: &Cores, servers: Option<Cores>, bots: Option<Cores>) -> Result<Option<Self>, Misuse> {
        let rest = |taken: &Cores| Cores(&allowed.0 - &taken.0);
        let (servers, bots) = match (servers, bots) {
            (None, None) => return Ok(None),
            (Some(servers), Some(bots)) => (servers, bots),
            (Some(servers), None) => (servers.clone(), rest(&servers)),
            (None, Some(bots)) => (rest(&bots), bots),
        };
        let (foreign, shared) = (Cores(&(&servers.0 | &bots.0) - &allowed.0), Cores(&servers.0 & &bots.0));
        if !foreign.0.is_empty() {
            Err(misuse!("this process may not use the cores {foreign}; choose among {allowed}"))
        } else if !shared.0.is_empty() {
            Err(misuse!("servers and bots would share the cores {shared}; give each to one of them"))
        } else if servers.0.is_empty() || bots.0.is_empty() {
            Err(misuse!("servers and bots each need a core; leave some of {allowed} to the others"))
        } else {
            Ok(Some(CoreSplit { servers, bots }))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_side_has_cores_of_its_own_or_the_split_is_refused() {
        let split = |servers: &str, bots: &str| {
            let split = CoreSplit::new(&"4-9".parse().unwrap(), servers.parse().ok(), bots.parse().ok());
            split.ok().map(|split| split.map(|it| format!("{} {}", it.servers, it.bots)).unwrap_or_default())
        };
        assert_eq!(split("", "").unwrap(), "");
        assert_eq!(split("5-6", "").unwrap(), "5-6 4,7-9");
        assert_eq!(split("", "9").unwrap(), "4-8 9");
        assert_eq!(split("4", "9").unwrap(), "4 9");
        assert_eq!([split("4-9", ""), split("4-6", "6-9"), split("", "10")], [None, None, None]);
    }
}
