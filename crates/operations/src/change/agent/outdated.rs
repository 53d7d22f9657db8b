//! The parts that still run by an earlier file. The command restarts them, but it may be killed or refused first.

use std::collections::BTreeMap;
use std::time::Instant;

use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::Post;

use crate::change::plan::differ_for_all;

/// Each with the post that it has, and when its file was last replaced. Nothing is stored, as parts die with their supervisor.
#[derive(Default)]
pub struct Outdated(BTreeMap<Address, (Post, Instant)>);

impl Outdated {
    pub fn note(&mut self, now: Instant, old: &Config, new: &Config) {
        let all_differ = differ_for_all(old, new);
        for (&part, was) in &old.parts {
            if new.parts.get(&part).is_some_and(|is| is.machine == was.machine && (all_differ || is != was)) {
                self.0.entry(part).or_insert((was.clone(), now)).1 = now;
            }
        }
    }

    /// `started` says since when a part has run here.
    pub fn forget_the_restarted(&mut self, started: impl Fn(Address) -> Option<Instant>) {
        self.0.retain(|&part, (_, since)| started(part).is_some_and(|started| started < *since));
    }

    pub fn posts(&self) -> BTreeMap<Address, Post> {
        self.0.iter().map(|(&part, (post, _))| (part, post.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quayside_host::config::{Ports, Size};

    use super::*;

    #[test]
    fn a_part_has_its_first_post_through_any_changes_until_it_starts_again() {
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let mut first = Config::new("cluster.toml".into(), size.layout());
        first.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        let (gate, mut second) = ("gate-0".parse().unwrap(), first.clone());
        second.parts.get_mut(&gate).unwrap().monitor = Some("a:9000".into());
        let third = Config { capacity: Some(9), ..second.clone() };
        let (mut outdated, began) = (Outdated::default(), Instant::now());
        let at = |seconds| began + Duration::from_secs(seconds);

        outdated.note(at(1), &first, &second);
        assert_eq!(outdated.posts(), [(gate, first.parts[&gate].clone())].into());
        outdated.note(at(2), &second, &third);
        assert_eq!(outdated.posts(), first.parts);
        outdated.forget_the_restarted(|part| Some(at(if part == gate { 0 } else { 3 })));
        assert_eq!(Vec::from_iter(outdated.posts().into_keys()), [gate]);
        outdated.forget_the_restarted(|_| None);
        assert!(outdated.posts().is_empty());
    }
}
