//! How much of its disk a store that is a folder may take. The live log and the checkpoints may be on that disk too, and the show
//! stops without those.

use quayside_host::files::Space;

/// A replica of a full shard has 150 MB, and keeps 64 free. So this has room for a crowd that comes to an idle machine.
const MOST_LEFT: u64 = 1 << 30;
/// With `when_full = "prune"`, one part in so many of the room that history could have stays free. That is more than the alerts ask for.
const PRUNED_BELOW: u64 = 8;

/// What history leaves free, if it has the choice.
fn floor_of(disk: Space) -> u64 {
    MOST_LEFT.min(disk.size_bytes / 4)
}

pub(super) fn is_short(disk: Space) -> bool {
    disk.free_bytes < floor_of(disk)
}

/// The free bytes below which a store of this size is pruned. It is well above the floor, so that no copy falls behind.
fn low_mark(disk: Space, history_bytes: u64) -> u64 {
    let (room, floor) = (disk.free_bytes + history_bytes, floor_of(disk));
    // However little there is above the floor, history may have half of it.
    (room / PRUNED_BELOW).max(floor + room.saturating_sub(floor).min(floor) / 2)
}

/// Whether a store of any size could be past its mark.
pub(super) fn may_be_past_its_mark(disk: Space) -> bool {
    disk.free_bytes < low_mark(disk, disk.size_bytes.saturating_sub(disk.free_bytes))
}

/// How many bytes of history to delete. It is none if even all of it would not lift the disk off its floor.
pub(super) fn bytes_to_free(disk: Space, history_bytes: u64) -> u64 {
    let mark = low_mark(disk, history_bytes);
    let would_help = disk.free_bytes + history_bytes > floor_of(disk);
    // With a little more, so that prunes are seldom.
    if disk.free_bytes < mark && would_help {
        mark - disk.free_bytes + (mark / 16).min(history_bytes / 4)
    } else {
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::room_on;

    const GB: u64 = 1 << 30;

    #[test]
    fn a_replica_beside_a_full_store_has_twice_its_reserve_on_a_disk_of_any_size() {
        for size_bytes in (20..46).map(|bits| 1 << bits) {
            let floor = floor_of(Space { free_bytes: 0, size_bytes });
            assert!(!room_on(size_bytes, floor / 2, 0, 0).is_nearly_full, "{size_bytes}");
        }
    }

    #[test]
    fn history_is_pruned_only_for_room_that_it_could_have_itself() {
        let to_free =
            |free_bytes, history| bytes_to_free(Space { free_bytes, size_bytes: 800 * GB }, history);
        assert_eq!(to_free(101 * GB, 699 * GB), 0);
        assert_eq!(to_free(99 * GB, 701 * GB) / GB, 7);
        assert_eq!(to_free(20 * GB, 60 * GB), 0, "others have nine tenths of the disk");
        assert_eq!(to_free(9 * GB, 71 * GB) / GB, 1);
        assert_eq!(to_free(GB + GB / 4, GB / 5), 0, "it has under half of what is above the floor");
        assert_eq!(to_free(0, GB / 10), 0, "nothing that it deletes would help");
    }
}
