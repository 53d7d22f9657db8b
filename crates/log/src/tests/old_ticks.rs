//! Old ticks are read on the thread that syncs, so a replica acknowledges nothing for as long as one read lasts (P4).

use std::io;

use quayside_cluster::protocol::address::{ArchiveId, Group};
use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::message::{PullInputs, Whose};
use quayside_cluster::{Address, Message, Outbox, Part, Worker};
use quayside_consensus::{Disk, DurableState, Room, Write};

use super::old_disks::show;
use super::{SHARD, seconds};
use crate::{Done, Job, MemoryDisk, Replica};

struct CountingDisk(MemoryDisk, usize);

impl Worker<Replica> for CountingDisk {
    fn work(&mut self, job: Job) -> Done {
        job.run(self)
    }
}

impl Disk for CountingDisk {
    fn durable_state(&mut self) -> io::Result<DurableState> {
        self.0.durable_state()
    }

    fn end_eviction(&mut self) -> io::Result<()> {
        self.0.end_eviction()
    }

    fn write(&mut self, write: &Write) -> io::Result<()> {
        self.0.write(write)
    }

    /// As the real disk, 512 entries at most.
    fn read(&mut self, from: u64, bytes: usize) -> io::Result<Vec<Entry>> {
        let mut entries = self.0.read(from, bytes)?;
        entries.truncate(512);
        self.1 += entries.len();
        Ok(entries)
    }

    fn room(&self) -> Room {
        self.0.room()
    }
}

#[test]
fn one_pull_for_a_tick_from_just_after_a_long_wait_does_not_read_the_whole_wait() {
    let (mut rig, [_, follower, _]) = show();
    rig.witness.chatter = 0.1;
    let majority = rig.followers(Group::Control);
    majority.iter().for_each(|&replica| rig.kill(replica));
    rig.run_for(seconds(100));
    let from = rig.last_seal(SHARD) + 60;
    rig.witness.archiving = false;
    majority.into_iter().for_each(|replica| rig.start(replica));
    rig.run_for(seconds(15));
    rig.witness.is_away = true;
    rig.run_for(seconds(1));

    let (now, mut out, node) = (rig.now, Outbox::default(), rig.node(follower));
    let pull = PullInputs { tag: from.0 << 8, from, bodies: Whose::Sealed { through: from, only: None } };
    let replica = node.replica.as_mut().unwrap();
    replica.handle(now, Address::Archive(ArchiveId(1)), pull.into(), &mut out);
    replica.wake(now, &mut out);
    let mut job = out.jobs.into_iter().find(|job| matches!(job, Job::Recall(_))).expect("it is on the disk");
    let mut disk = CountingDisk(node.disk.clone(), 0);
    let inputs = loop {
        let before = disk.1;
        let done = disk.work(job);
        assert!(disk.1 <= (before + 512).min(2048), "{} entries were read for one tick", disk.1);
        match done {
            Done::PartlyRecalled(recall) => job = Job::Recall(recall),
            Done::Recalled(mut answers) => match answers.pop() {
                Some((_, Message::Inputs(inputs))) => break inputs,
                other => panic!("{other:?}"),
            },
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(inputs.sealed, from);
    // It has had that tick from a replica's memory, and compares the two.
    rig.witness.is_away = false;
    rig.witness.hear(now, inputs.into());
}

#[test]
fn lanes_that_catch_up_together_share_one_read_and_each_gets_its_own_ticks() {
    let (mut rig, [_, follower, _]) = show();
    let from = rig.last_seal(SHARD);
    rig.witness.archiving = false;
    rig.run_for(seconds(15));
    rig.witness.is_away = true;
    rig.run_for(seconds(1));

    let (now, mut out, node) = (rig.now, Outbox::default(), rig.node(follower));
    let replica = node.replica.as_mut().unwrap();
    for nth in 0..3 {
        let bodies = Whose::Sealed { through: from + u64::from(nth), only: None };
        let pull = PullInputs { tag: from.0 << 8, from, bodies };
        replica.handle(now, Address::Archive(ArchiveId(nth)), pull.into(), &mut out);
    }
    replica.wake(now, &mut out);
    let job = out.jobs.into_iter().find(|job| matches!(job, Job::Recall(_))).expect("it is on the disk");
    let Done::Recalled(answers) = Worker::work(&mut node.disk.clone(), job) else {
        panic!("it is one slice")
    };
    assert_eq!(answers.len(), 3);
    rig.witness.is_away = false;
    for (nth, (_, answer)) in (0..).zip(answers) {
        assert!(matches!(&answer, Message::Inputs(inputs) if inputs.sealed == from + nth));
        rig.witness.hear(now, answer);
    }
}
