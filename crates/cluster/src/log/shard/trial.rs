//! Times one replica's work at full house, with two ways of serving a lane.
//!
//! `cargo test --release -p quayside-cluster --lib shard::trial -- --ignored --nocapture`

use std::hint::black_box;
use std::time::{Duration, Instant};

use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};

use super::desk::Desk;
use super::state::State;
use crate::address::GateId;
use crate::log::{Entry, encode};
use crate::message::{LogIndex, PullInputs, Submitted, Whose};
use crate::{Address, Outbox};

#[test]
#[ignore = "a benchmark"]
fn a_tick_at_full_house() {
    for (per_tick, lead) in [(3_332, 0), (10_000, 0), (10_000, 30)] {
        let mut rng = fastrand::Rng::new();
        let (mut state, mut desk) = (State::new(4), Desk::new(Tick(0)));
        let mut bodies: Vec<_> = (1..=10_000).map(|nth| (BodyId(4 * nth), 0)).collect();
        let mut times: [Vec<Duration>; 5] = Default::default();
        let mut since = LogIndex(0);
        for tick in Tick(1).through(Tick(2400)) {
            rng.shuffle(&mut bodies);
            let mut took = [Duration::ZERO; 5];
            for (quarter, senders) in bodies[..per_tick].chunks_mut(per_tick / 4).enumerate() {
                let began = Instant::now();
                for (body, number) in senders {
                    *number += 1;
                    let input =
                        Input { body: *body, number: InputNumber(*number), intent: Intent::default() };
                    let tick = tick + if body.0 == 4 { 9 + lead } else { rng.u64(1..9) };
                    let account = state.account(*body);
                    assert!(account.and_then(|account| account.ledger.answer(input.number)).is_none());
                    desk.decide(
                        Address::Gate(GateId(body.0 as u16 % 11)),
                        Submitted { tick, input, objection: None },
                        account,
                    );
                }
                let mut entry = Entry { index: state.applied.0 + 1, term: 1, data: Default::default() };
                desk.propose(if quarter == 3 { tick } else { tick - 1 }, |batch| {
                    entry.data = encode(batch).into();
                    entry.index
                });
                let decided = Instant::now();
                state.apply(&entry);
                let applied = Instant::now();
                desk.committed(&state, &mut Outbox::default());
                took[0] += decided - began + applied.elapsed();
                took[1] += applied - decided;
            }
            state.release_before(tick - 90);
            let pulls = (0..33).map(|_| {
                let first = rng.u32(..10_000);
                let ours = (0..625).map(|nth| BodyId(4 + 4 * ((first + 13 * nth) % 10_000)));
                let (fresh, known): (Vec<_>, Vec<_>) = ours.partition(|_| rng.u8(..20) == 0);
                PullInputs {
                    tag: 0,
                    from: tick,
                    bodies: Whose::These { known: known.into(), since, fresh: fresh.into() },
                }
            });
            let pulls: Vec<_> = pulls.collect();
            let (began, way) = (Instant::now(), tick.0 as usize % 2);
            for pull in &pulls {
                black_box(if way == 0 { state.answer(pull) } else { state.answer_by_scan(pull) });
            }
            times[2 + way].push(began.elapsed());
            times[0].push(took[0]);
            times[1].push(took[1]);
            times[4].extend((tick.0 > 2000 && tick.0 % 150 == 1).then_some(took[1]));
            since = state.applied;
        }
        let [decide, apply, chain, scan, forget] = times.map(|mut times| {
            times.sort_unstable();
            times[times.len() / 2].as_micros()
        });
        println!(
            "{per_tick} inputs a tick, one stamped {lead} ahead; medians in us: decide and answer {decide}, apply {apply} \
             ({forget} when forgetting), 33 pulls by chain {chain}, by scan {scan}"
        );
    }
}
