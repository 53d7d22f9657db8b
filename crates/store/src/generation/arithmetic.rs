//! Catches most faulty machines before `upgrade` or `restore` has changed anything. The archives catch the rest, when they
//! compute the opening again (`derivation`).

use quayside_archive::Replayer;
use quayside_host::misuse;
use quayside_world::{Digest, Events, Rules, World, scenes};

/// Where [`riot`] ends on a sound machine. Its rules are an earlier version, so this never changes.
const KNOWN_DIGEST: &str = "f933569881c14bec";

/// What `replay` comes to, if it does so twice, on two threads that each get a known result before it and after it.
pub(super) fn checked(replay: impl Fn() -> anyhow::Result<Replayer> + Sync) -> anyhow::Result<Replayer> {
    let once = || {
        check()?;
        let replayer = replay();
        check().and(replayer)
    };
    let (first, second) = std::thread::scope(|scope| {
        let second = scope.spawn(once);
        (once(), second.join().expect("the first has not panicked"))
    });
    let (first, second) = (first?, second?);
    let [ours, theirs] = [&first, &second].map(|it| (it.world().digest(), it.world().bodies()));
    anyhow::ensure!(ours == theirs, faulty("it stepped the last ticks twice, to two states"));
    Ok(first)
}

/// Whether this thread comes to a known result.
pub fn check() -> anyhow::Result<()> {
    anyhow::ensure!(riot().to_string() == KNOWN_DIGEST, faulty("a known crowd comes to another state"));
    Ok(())
}

fn faulty(how: &str) -> quayside_host::Misuse {
    misuse!("this machine computes wrongly: {how}. Nothing has been changed; do this on another machine")
}

/// Two seconds of a crowd that presses, jumps, shoves and surfs.
fn riot() -> Digest {
    let mut scene = scenes::riot(400, 1);
    let mut world = World::restore(scene.tick, Digest::default(), scene.venue.clone(), scene.bodies.clone())
        .under(Rules::Fourth);
    for _ in 0..60 {
        scene.script();
        world.step(Events { inputs: scene.inputs(), ..Events::default() });
        (scene.tick, scene.bodies) = (world.tick(), world.bodies().to_vec());
    }
    world.digest()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
    use quayside_world::Venue;

    use super::*;

    #[test]
    fn a_sound_machine_gets_the_known_digest() {
        assert_eq!(riot().to_string(), KNOWN_DIGEST);
    }

    #[test]
    fn a_fault_that_strikes_once_opens_no_generation() {
        let runs = AtomicU64::new(0);
        let slips = || {
            let digest = Digest(runs.fetch_add(1, Ordering::Relaxed));
            let checkpoint = Checkpoint { digest, ..Checkpoint::opening(Venue::plaza()) }.into();
            Ok(Replayer::new(&FullCheckpoint { checkpoint, lots: Vec::new() }))
        };
        assert!(checked(slips).is_err_and(|error| error.to_string().contains("two states")));
    }
}
