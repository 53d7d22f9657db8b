use quayside_cluster::protocol::address::{ReplicaId, ShardId};
use quayside_cluster::protocol::lineage::{Start, StartId};

use super::*;
use crate::files::Files;

const LAYOUT: Layout = Layout { shards: 1, replicas: 3, directors: 3, archives: 3 };

fn control(replica: u8) -> Address {
    Address::Log(Group::Control, ReplicaId(replica))
}

fn says(folder: Folder, starts: &[u64]) -> Provenance {
    let mut lineage = Lineage::default();
    starts.iter().for_each(|&id| lineage.add(Start { id: StartId(id), copy_of: None }));
    Provenance { lineage, folder }
}

fn replica(provenance: Provenance) -> Membership {
    Membership::new(control(0), LAYOUT, provenance, None)
}

/// All the others have told it of their second start, and these of their third.
fn started_with(others: &[u8]) -> Membership {
    let mut part = replica(says(Folder::Original, &[1, 2, 3]));
    for other in [1, 2] {
        part.hear_of_stamp(control(other), StartsOnDisk { starts: 2 + u64::from(others.contains(&other)) });
    }
    part
}

#[test]
fn one_stranger_cannot_make_a_part_end_and_a_majority_does_naming_both() {
    let (ours, theirs) = (says(Folder::Original, &[1]), says(Folder::Original, &[2]));
    let mut part = replica(ours);
    part.meet(control(1), &theirs);
    part.meet(control(1), &ours);
    part.meet(control(2), &theirs);
    assert!(part.check().is_ok());

    part.meet(control(1), &theirs);
    let message = part.check().unwrap_err().0;
    assert!([ours, theirs].iter().all(|it| message.contains(&it.lineage.world.to_string())), "{message}");
}

#[test]
fn a_folder_that_has_run_elsewhere_is_refused_though_the_world_has_not_gone_on_since() {
    let original = says(Folder::Original, &[1, 2]);
    assert_eq!(original.reconcile(&says(Folder::Copy, &[1, 2, 3])), Err(LineageMismatch::Fork));
    assert_eq!(original.reconcile(&says(Folder::Copy, &[1, 2])), Ok(()));
    assert_eq!(original.reconcile(&says(Folder::Original, &[1, 2, 3])), Ok(()));
}

#[test]
fn a_cluster_is_a_copy_only_if_a_majority_of_its_control_replicas_are_and_none_is_an_original() {
    let mut part = replica(says(Folder::Copy, &[1]));
    part.meet(control(1), &Provenance::default());
    assert_eq!(part.copy_of(), None);
    part.meet(control(1), &says(Folder::Copy, &[1]));
    assert_eq!(part.copy_of(), Some(ClusterId(1)));
    part.meet(control(2), &says(Folder::Original, &[1]));
    assert_eq!(part.copy_of(), None);
}

#[test]
fn a_part_with_an_empty_folder_knows_a_copy_by_its_control_replicas() {
    let mut part = replica(Provenance::default());
    part.meet(control(1), &says(Folder::Copy, &[1]));
    assert_eq!(part.copy_of(), None);
    part.meet(control(2), &says(Folder::Copy, &[1]));
    assert_eq!(part.copy_of(), Some(ClusterId(1)));
}

#[test]
fn a_damaged_stamp_is_never_read_as_another_world() {
    let (folder, stamp) = (tempfile::tempdir().unwrap(), Stamp::new(says(Folder::Blank, &[1, 2]).lineage));
    stamp.write(&Files::real(), folder.path()).unwrap();
    let (path, sound) = (folder.path().join(stamp::FILE), Found::Stamp(stamp));
    assert_eq!(Stamp::read(folder.path()).unwrap(), sound);
    let bytes = std::fs::read(&path).unwrap();
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        std::fs::write(&path, flipped).unwrap();
        assert!([Found::Nothing, sound.clone()].contains(&Stamp::read(folder.path()).unwrap()));
    }
}

/// The copy was made of whole machines, so its folders are originals too, and the live world has not started since.
#[test]
fn a_folder_with_a_start_that_no_majority_knows_of_stays_in_doubt() {
    let (live, copy) = (says(Folder::Original, &[1, 2]), says(Folder::Original, &[1, 2, 3]));
    let shard = |replica| Address::Log(Group::Shard(ShardId(0)), ReplicaId(replica));
    let mut part = Membership { stamped: vec![3; 3], ..replica(copy) };
    [control(1), control(2), shard(1), shard(2)].into_iter().for_each(|peer| part.meet(peer, &live));
    part.meet(shard(0), &copy);
    assert!(part.doubt().is_some_and(|why| why.contains("gone its own way")));

    // So it is the other control replicas whose disks are old.
    part.meet(shard(1), &copy);
    assert_eq!(part.doubt(), None);
}

/// One machine was down while the other two logged a start, and then one of those lost its disk. That is one old disk (P10).
#[test]
fn a_folder_is_not_doubted_for_a_start_that_only_an_emptied_disk_shared() {
    let mut part = started_with(&[1]);
    part.meet(control(1), &Provenance::default());
    assert!(part.doubt().is_some());
    part.meet(control(2), &says(Folder::Original, &[1, 2]));
    assert_eq!(part.doubt(), None);
}

#[test]
fn a_folder_is_not_doubted_for_a_start_that_only_a_rewound_disk_shared() {
    let mut part = started_with(&[1]);
    [control(1), control(2)].into_iter().for_each(|peer| part.meet(peer, &says(Folder::Original, &[1, 2])));
    assert_eq!(part.doubt(), None);
}

/// It takes no more than one word from each of the copy's other machines.
#[test]
fn a_folder_of_a_copy_that_was_stopped_at_once_stays_in_doubt() {
    let mut part = started_with(&[1, 2]);
    [control(1), control(2)].into_iter().for_each(|peer| part.meet(peer, &says(Folder::Original, &[1, 2])));
    assert!(part.doubt().is_some(), "it would open its log");
}

#[test]
fn a_folder_of_a_copy_stays_in_doubt_beside_an_empty_one() {
    let mut part = started_with(&[1, 2]);
    part.meet(control(1), &says(Folder::Original, &[1, 2]));
    part.meet(control(2), &Provenance::default());
    assert!(part.doubt().is_some(), "it would open its log");
}

/// Bug 24, as far as it is left. The copy ran on two machines, and the live world has stood still since it was made. So these
/// are the very disks of `a_folder_is_not_doubted_for_a_start_that_only_a_rewound_disk_shared`, which must go on (P10).
#[test]
#[should_panic(expected = "it would open its log")]
fn a_folder_of_a_copy_that_ran_without_one_machine_stays_in_doubt() {
    let mut part = started_with(&[1]);
    [control(1), control(2)].into_iter().for_each(|peer| part.meet(peer, &says(Folder::Original, &[1, 2])));
    assert!(part.doubt().is_some(), "it would open its log");
}

#[test]
fn a_control_replica_tells_of_a_start_only_once_that_is_in_its_stamp_with_what_it_has_been_told() {
    let (folder, mut part, mut out) = (tempfile::tempdir().unwrap(), started_with(&[1]), Outbox::default());
    part.disk = Some(Disk { folder: folder.path().into(), host: "host".into(), stamper: None });
    part.tell_of_stamp(&mut out);
    assert!(out.messages.is_empty());

    part.keep_stamped(part.stamper()().unwrap());
    let mut looks = (0..6000).inspect(|_| std::thread::sleep(Duration::from_millis(10)));
    assert!(looks.any(|_| {
        part.tell_of_stamp(&mut out);
        out.messages.contains(&(control(2), StartsOnDisk { starts: 3 }.into()))
    }));
    let Found::Stamp(stamp) = Stamp::read(folder.path()).unwrap() else { panic!("it has no stamp") };
    assert_eq!((stamp.lineage.starts, stamp.stamped), (3, vec![0, 3, 2]));
}

#[test]
fn a_folder_that_upgrade_would_refuse_is_not_advised_to_be_upgraded() {
    for (format, is_advised) in [(2, true), (3, false), (4, false)] {
        let (folder, mut stamp) = (tempfile::tempdir().unwrap(), Stamp::new(Lineage::default()));
        stamp.format = format;
        stamp.write(&Files::real(), folder.path()).unwrap();
        assert_eq!(outdated(folder.path(), "is old").to_string().contains("quayside upgrade"), is_advised);
    }
}
