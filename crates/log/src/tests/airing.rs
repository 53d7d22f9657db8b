//! What the ticks' events say of the broadcast's switch.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::airing::{Channel, Tuning};
use quayside_cluster::protocol::control::Proposal;

use super::rig::Rig;
use super::seconds;

#[test]
fn a_broadcast_that_one_archives_word_moves_to_another_place_is_recorded_as_switched() {
    let mut rig = Rig::small(1).with_players(1);
    for (after, (archive, to)) in (0..).zip([(0, "a"), (1, "a"), (2, "b"), (0, "b")]) {
        let tuning = Tuning { channel: Some(Channel::of(to)), after, archives: 3 };
        rig.decree(Address::Archive(ArchiveId(archive)), Proposal::Tuned(tuning));
    }
    rig.run_for(seconds(1));
    let switches = rig.witness.history.tick_events.iter().filter_map(|it| it.off_air);
    assert_eq!(Vec::from_iter(switches), [false]);
}
