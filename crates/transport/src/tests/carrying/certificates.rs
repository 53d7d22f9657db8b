//! Which certificate a player is shown.

use std::time::SystemTime;

use super::BOTH;
use super::pair::Pair;
use crate::Identity;

#[test]
fn a_player_who_pinned_one_hash_still_connects_a_year_later() {
    let identity = Identity::self_signed();
    let (mut pair, pinned) = (Pair::trusting(&identity, &identity), identity.hash());
    identity.set_time(SystemTime::now() + Identity::FORESIGHT);
    assert_ne!(identity.hash(), pinned);
    for transport in BOTH {
        let connection = pair.admit(transport);
        pair.assert_carries(connection);
    }
}

#[test]
fn a_hash_outlasts_a_restart_and_the_move_to_a_real_certificate() {
    let both = <[String; 2]>::from(Identity::self_signed_pem()).concat();
    let [pinned, earlier] = [(); 2].map(|()| Identity::renewing(&both).unwrap());
    let (chain, key) = Identity::self_signed_pem();
    let shown = Identity::from_pem(&chain, &key).unwrap().replacing(&earlier);
    pinned.set_time(SystemTime::now() + Identity::FORESIGHT);
    shown.set_time(SystemTime::now() + 3 * Identity::FORESIGHT);
    let mut pair = Pair::trusting(&shown, &pinned);
    for transport in BOTH {
        let connection = pair.admit(transport);
        pair.assert_carries(connection);
    }
}
