//! An operator's change of layout, as `quayside change` makes it: the disks are halted, and the next generation is opened from
//! them, or they go on. Whether the machines agree on which is the business of the server's own model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayside_archive::Replayer;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::{Entry, LogEnd, LogSnapshot};
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::protocol::lineage::{Lineage, StartId};
use quayside_cluster::{Address, Layout};
use quayside_consensus::Disk as _;
use quayside_log::{Answered, Genesis, Remains, ShardRemains};
use quayside_world::{Body, RULES_VERSION, Tick};
use rand::RngExt;

use super::{Show, hosts};
use crate::disks::Disk;
use crate::event_queue::true_time;
use crate::oracle::Switch;

/// One replica's.
struct Log {
    snapshot: Option<LogSnapshot>,
    entries: Vec<Entry>,
    recovered: bool,
}

impl Log {
    fn on(disk: &Disk) -> Log {
        let mut log = disk.log.clone();
        let state = log.durable_state().expect("a simulated disk can be read");
        Log {
            snapshot: state.snapshot,
            entries: log.entries().cloned().collect(),
            recovered: state.hard_state.recovered,
        }
    }

    fn end(&self) -> Option<(u64, u64)> {
        self.entries
            .last()
            .map(|it| (it.term, it.index))
            .or(self.snapshot.as_ref().map(|it| (it.term, it.index)))
    }

    /// It goes on from what was read `earlier`, if it has that one's last entry.
    fn follow(&self, earlier: Option<ShardRemains>) -> ShardRemains {
        let place = |shard: &ShardRemains| {
            self.entries.iter().position(|it| LogEnd { term: it.term, index: it.index } == shard.end())
        };
        let anew = || (0, ShardRemains::starting_at(self.snapshot.as_ref()).expect("it is of this format"));
        let (read, mut shard) =
            earlier.and_then(|shard| Some((place(&shard)? + 1, shard))).unwrap_or_else(anew);
        shard.follow(&self.entries[read..]).expect("it is of this format");
        shard
    }
}

fn groups(layout: Layout) -> impl Iterator<Item = Group> {
    [Group::Control].into_iter().chain(layout.shards().map(Group::Shard))
}

pub fn parts_with_disks(layout: Layout) -> BTreeSet<Address> {
    groups(layout).flat_map(|group| layout.replicas_of(group)).chain(layout.archives()).collect()
}

impl Show {
    /// None if it goes back, as the command would.
    pub(super) fn switch_to(&mut self, layout: Layout) -> Option<()> {
        parts_with_disks(self.script.layout)
            .iter()
            .all(|part| self.hosts[part].process.is_some())
            .then_some(())?;
        let (mut remains, ahead) = self.read_logs()?;
        let sealed = *remains.tick_events.keys().next_back()?;
        let last = remains.left_behind().is_none().then(|| remains.conclude(true))?;
        let archives = self.script.layout.archives();
        let kept = archives
            .filter_map(|it| self.hosts[&it].disk.checkpoint(remains.kept))
            .find_map(|it| remains.kept_with(&it.lots))?;

        let ticks = remains.kept.min(remains.archived.0).next().through(last);
        let logged = |tick| {
            (
                remains.events_of(tick).expect("the log has it"),
                remains.inputs.get(&tick).cloned().unwrap_or_default(),
            )
        };
        let last_ticks = BTreeMap::from_iter(ticks.map(|tick| (tick, logged(tick))));
        let mut replayer = Replayer::new(&kept);
        last_ticks.range(remains.kept.next()..).for_each(|(_, (tick_events, inputs))| {
            replayer.step(tick_events, inputs).expect("this machine runs rules")
        });

        let Remains { lineage, mut residents, legacy, .. } = remains;
        let (world, tick) =
            (replayer.world(), Tick(last.next().0.next_multiple_of(HISTORY_CHECKPOINT_EVERY)));
        residents.move_to(tick, world, &replayer.show().state);
        let stay = |bodies: &[Body]| {
            Vec::from_iter(
                bodies.iter().filter(|it| residents.players.contains_key(&it.id)).map(Body::carried_on),
            )
        };
        let lots =
            replayer.lots().iter().map(|(_, bodies)| stay(bodies)).filter(|it| !it.is_empty()).collect();
        let mut full_checkpoint = Genesis::full_checkpoint(tick, world.digest(), world.venue().clone(), lots);
        let left_out = world.bodies().iter().filter(|it| !residents.players.contains_key(&it.id));
        Arc::make_mut(&mut full_checkpoint.checkpoint).show =
            replayer.show().after_skipping(RULES_VERSION, last, tick.since(last), left_out);
        let lineage =
            Lineage::of_generation(lineage.world, lineage.generation + 1, StartId(self.rng.random()));
        self.narrate(format_args!("SWITCH to {layout:?}, from tick {last} to {tick}"));
        self.oracle.switched(layout, Switch { sealed, last, last_ticks, opening: full_checkpoint.clone() });
        self.open(
            layout,
            &Genesis { lineage, full_checkpoint, link: Default::default(), residents, legacy },
            &ahead,
        );
        Some(())
    }

    /// With the answers that were written ahead, from logs as they were some seconds ago.
    fn read_logs(&mut self) -> Option<(Remains, Answered)> {
        let (layout, mut remains, mut ahead) = (self.script.layout, Remains::default(), Answered::default());
        for group in groups(layout) {
            let logs = Vec::from_iter(layout.replicas_of(group).map(|it| Log::on(&self.hosts[&it].disk)));
            let sound = logs.iter().filter(|it| it.recovered && it.end().is_some()).count();
            let longest =
                logs.into_iter().max_by_key(Log::end).filter(|_| 2 * sound > layout.replicas.into())?;
            if group == Group::Control {
                remains
                    .read(group, longest.snapshot.as_ref(), &longest.entries)
                    .expect("it is of this format");
                continue;
            }
            let earlier = self.injector.backup_of(Address::Log(group, Default::default()), &mut self.rng);
            let earlier = Log::on(&earlier).follow(None);
            earlier.hand_on(&mut ahead);
            remains.add_shard(group, &longest.follow(Some(earlier)));
        }
        (!remains.tick_events.is_empty()).then_some((remains, ahead))
    }

    fn open(&mut self, layout: Layout, genesis: &Genesis, ahead: &Answered) {
        let (now, with_disks) = (self.queue.now, parts_with_disks(layout));
        let running =
            BTreeSet::from_iter(self.hosts.values().filter(|it| it.process.is_some()).map(|it| it.address));
        self.script.layout = layout;
        for (part, host) in hosts(&self.script, &mut self.rng) {
            self.hosts.entry(part).or_insert(host);
        }
        for host in self.hosts.values_mut().filter(|host| host.address.has_disk()) {
            (host.process, host.disk, host.destroyed) =
                (None, Disk::default(), !with_disks.contains(&host.address));
            let writes = match host.address {
                Address::Log(group @ Group::Shard(shard), _) if !host.destroyed => {
                    vec![
                        Genesis::write_ahead(ahead, layout, shard),
                        genesis.write_after(ahead, layout, group, true_time(now)),
                    ]
                }
                Address::Log(group, _) if !host.destroyed => {
                    vec![genesis.first_write(layout, group, true_time(now))]
                }
                _ => Vec::new(),
            };
            writes.iter().for_each(|write| host.disk.log.write(write).expect("it is not full"));
            if matches!(host.address, Address::Archive(_)) {
                host.disk.stock(&genesis.full_checkpoint);
            }
        }
        self.store.opening = Some(genesis.full_checkpoint.clone());
        // A part's shell refuses whatever is of another generation: a connection, or a disk.
        self.queue.drop_messages();
        self.injector.forget_disks();
        self.players.lose_gates(now, &running);
        running.union(&with_disks).for_each(|&part| self.start(part));
    }
}
