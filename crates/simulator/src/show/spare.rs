//! Spares without end, which go by the rule that real ones do and wait no longer than it needs. They reach every replica that
//! runs. A move is made in one step, so the old process is never met again: that is the business of the log's model.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::message::Excuse;
use quayside_cluster::repair::{Report, Reports, Step, Verdicts, Watch};
use quayside_cluster::{Address, Event};

use super::{LOOK_EVERY, Show};
use crate::event_queue::SimEvent;

#[derive(Default)]
pub struct Spare {
    /// What each replica has last said, and when.
    verdicts: BTreeMap<Address, (Duration, Verdicts)>,
    watches: BTreeMap<Address, Watch>,
    pub moves: Vec<(Duration, Address)>,
}

impl Spare {
    pub fn note(&mut self, now: Duration, from: Address, event: &Event) {
        if let Event::Judges(verdicts) = event {
            self.verdicts.insert(from, (now, verdicts.clone()));
        }
    }
}

impl Show {
    pub(super) fn spares_turn(&mut self) {
        self.queue.after(LOOK_EVERY, SimEvent::SparesTurn);
        let (now, layout) = (self.queue.now, self.script.layout);
        for group in layout.shards().map(Group::Shard).chain([Group::Control]) {
            let reports = Reports(layout.replicas_of(group).map(|part| self.report_of(part)).collect());
            for replica in (0..layout.replicas).map(ReplicaId) {
                let part = Address::Log(group, replica);
                match self.spare.watches.entry(part).or_default().look(now, &reports, replica, Duration::ZERO)
                {
                    Step::Wait => {}
                    Step::Excuse => self.tell_the_others(group, Excuse { replica, is_excused: true }),
                    Step::Take => {
                        self.narrate(format_args!("a spare takes over {part}"));
                        self.tell_the_others(group, Excuse { replica, is_excused: false });
                        self.spare.watches.remove(&part);
                        self.spare.moves.push((now, part));
                        self.replace(part);
                        break;
                    }
                }
            }
        }
    }

    fn report_of(&self, part: Address) -> Option<Report> {
        let host = Some(&self.hosts[&part]).filter(|host| host.paused == 0)?;
        let started = host.process.as_ref()?.started;
        let said = self.spare.verdicts.get(&part).filter(|it| it.0 >= started);
        let verdicts = said.map(|it| it.1.clone()).unwrap_or_default();
        Some(Report { is_trusted: host.is_trusted_replica(), is_stuck: host.disk.is_full(), verdicts })
    }

    /// One whose disk could not note a move excuses nobody.
    fn tell_the_others(&mut self, group: Group, excuse: Excuse) {
        for to in
            self.script.layout.replicas_of(group).filter(|&it| it != Address::Log(group, excuse.replica))
        {
            if !(excuse.is_excused && self.hosts[&to].disk.is_full()) {
                self.send(to, to, excuse.into());
            }
        }
    }
}
