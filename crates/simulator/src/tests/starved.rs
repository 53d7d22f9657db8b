//! Gates that lose most of their processor time in mid-show, all at once, so that there is nowhere to send anybody.

use quayside_placement::Sizing;
use quayside_wire::TICK;
use quayside_world::{Place, Venue};

use super::gates::{groups_of_three, ms, shows, story};
use crate::{Costs, Habits, Script};

const GATES: u16 = 3;
const PLAYERS_A_GATE: u16 = 30;

/// A player who acts 30 times a second is sent about 42 packets. From the fifth second on there is time for 20.
#[test]
fn gates_with_half_the_time_that_they_need_send_every_final_tick_in_time_and_pass_no_budget() {
    let packet = ms(1000) / 20 / u32::from(PLAYERS_A_GATE);
    let shows = shows(0..2, |seed| {
        let script = groups_of_three(story(seed, &[]));
        Script {
            players: (GATES * PLAYERS_A_GATE).into(),
            gates: GATES,
            venue: Venue::hall(Place::from_metres(20.0, 10.0), Vec::new()),
            sizing: Sizing { largest_lot: 200 },
            habits: Habits { eager: true, ..script.habits },
            costs: Costs { from: ms(5000), packet, is_sliced: true, ..Costs::default() },
            length: ms(9000),
            ..script
        }
    });
    for show in shows {
        let received = &show.received;
        assert!(received.longest_without_own_state.0 > 2 * TICK, "no gate was short of time");
        assert_eq!((&received.late[..], received.skipped), (&[][..], 0));
        assert!(received.most_bits_in_a_second <= 300_000, "{} bits", received.most_bits_in_a_second);
    }
}
