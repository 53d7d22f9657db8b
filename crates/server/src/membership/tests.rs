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
    let mut part = Membership { settled: 3, ..replica(copy) };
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
    let mut part = Membership { settled: 3, ..replica(says(Folder::Original, &[1, 2, 3])) };
    part.meet(control(2), &says(Folder::Original, &[1, 2]));
    assert!(part.doubt().is_some());
    part.meet(control(1), &Provenance::default());
    assert_eq!(part.doubt(), None);
}

/// Bug 24's cost. A disk of a copy, among two sound ones, looks the same until the control group runs.
#[test]
#[should_panic(expected = "put back from a backup")]
fn a_folder_is_not_doubted_for_a_start_that_only_a_rewound_disk_shared() {
    let mut part = Membership { settled: 3, ..replica(says(Folder::Original, &[1, 2, 3])) };
    [control(1), control(2)].into_iter().for_each(|peer| part.meet(peer, &says(Folder::Original, &[1, 2])));
    assert_eq!(part.doubt(), None);
}

#[test]
fn a_start_settles_only_once_the_control_group_has_told_of_it() {
    let (folder, lineage) = (tempfile::tempdir().unwrap(), says(Folder::Blank, &[1, 2]).lineage);
    let stamper = Stamper::start(folder.path(), "host").unwrap();
    for (source, settled) in [(Source::Folder, 0), (Source::ControlGroup, 2)] {
        stamper.stamp(lineage, source);
        let is_stamped =
            |found| matches!(found, Found::Stamp(it) if (it.lineage, it.settled) == (lineage, settled));
        let mut looks = (0..6000).inspect(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
        assert!(looks.any(|_| is_stamped(Stamp::read(folder.path()).unwrap())));
    }
}

/// Bug 24, as far as it is left. A power cut can leave a true start in one stamp in the same way.
#[test]
#[should_panic(expected = "it would open its log")]
fn a_folder_of_a_copy_that_was_stopped_before_its_start_had_settled_stays_in_doubt() {
    let mut part = Membership { settled: 2, ..replica(says(Folder::Original, &[1, 2, 3])) };
    part.meet(control(1), &says(Folder::Original, &[1, 2]));
    assert!(part.doubt().is_some(), "it would open its log");
}

/// Bug 24, with two bad disks of three. The stamps are those of a sound folder whose only witness was emptied.
#[test]
#[should_panic(expected = "it would open its log")]
fn a_folder_of_a_copy_stays_in_doubt_beside_an_empty_one() {
    let mut part = Membership { settled: 3, ..replica(says(Folder::Original, &[1, 2, 9])) };
    part.meet(control(1), &says(Folder::Original, &[1, 2]));
    part.meet(control(2), &Provenance::default());
    assert!(part.doubt().is_some(), "it would open its log");
}
