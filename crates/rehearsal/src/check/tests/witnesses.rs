//! What the witnesses saw is told, and excuses nothing.

use quayside_world::Tick;

use super::show::{Show, time};
use crate::record::{Receipt, Record};
use crate::report::Verdict;

#[test]
fn a_late_tick_says_whether_witnesses_saw_it_late_and_whether_any_had_it_from_the_same_gate() {
    // The tick starts at 5 s, and gate 0 sends it to some player after 520 ms.
    let cases = [
        (Some((0, 5.51)), Some((true, true))),
        (Some((0, 5.34)), Some((false, true))),
        (Some((1, 5.34)), Some((false, false))),
        (None, None),
    ];
    for (copy, seen) in cases {
        let (mut show, mut theirs) = (Show::flawless(), Record::default());
        show.send(Tick(151), 0, 520);
        if let Some((gate, at_s)) = copy {
            theirs.deliveries.entry(Tick(151)).or_default().receive(Receipt::of_copy(
                gate,
                time(at_s),
                time(at_s),
            ));
        }
        show.evidence.witnesses = Some(theirs);
        let report = show.check();
        let [tick] = &report.late_ticks[..] else { panic!("{report}") };
        assert_eq!((report.verdict, tick.gate.as_deref()), (Verdict::Fail, Some("gate-0")));
        assert_eq!(tick.witnesses.map(|it| (it.late, it.from_that_gate)), seen);
        assert_eq!(report.witnesses.unwrap().late_ticks, usize::from(seen == Some((true, true))));
    }
}
