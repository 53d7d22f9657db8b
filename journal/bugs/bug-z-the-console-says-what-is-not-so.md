# Z4 to Z11 and Z13: the console says what is not so

An independent test found these in Chromium, on `quayside demo` with 60 bots. Most have one cause: the console had no way to say "I do not know", so a missing answer was drawn as a default, or the last answer as the present.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z4 | With every director dead the headline was amber, "No tick is final yet", and named nobody | `judgeLive` returned at its first special case | It is built from all its clauses in every case. An alarm hid the rest too |
| Z5 | In an outage no one was banned, no list ran, and closed doors looked open | Failed requests were swallowed, and `closed` was a plain boolean | One function, `vouch`, marks a panel unknown when its answer fails or is 5 s overdue. Panels start unknown. The doors come from any part that has the cluster state, or are unknown |
| Z6 | Three changes with no page open became one, dated when it opened | News was the difference between two looks | Doors and barriers are read from the log's record of calls. Other differences say how long the gap was |
| Z7 | Stop ended a list that had replaced the one on the screen | The question may stay open for any time | Stop, Pause, Skip and Replace check the record for a newer list just before they act |
| Z8 | A part that was restarted at once left no trace | It was ready at both looks | A status has `started` |
| Z9 | Rules that trapped in every tick gave no warning | Only `is_halted` was read | A count of traps that has risen in the last 5 s is a warning, and news |
| Z10 | The rate's field was empty after a reload, and the button lifted the limit | Nothing filled it | It follows the rate in force until somebody types in it |
| Z11 | A barrier could be dragged onto the crowd with no question | Only the place that it left was checked | Both are, and Undo asks too |
| Z13 | The reason for a move was dropped | `Action::Move` had none | It has, and so has the API's call |

With them: a block whose number has gone with another's removal is refused as "somebody else has changed the venue"; a long announcement or cue is refused at its field; advice about `Idempotency-Key` is kept from people; a search ignores accents; and a list that is cut at 1,000 says so.

## Options

- **Z6: look at the parts all the time.** That asks hundreds of monitors each second for nobody, and a console that is started later would still lack the changes.
- **Z6: have each page read the record.** It is up to 1,000 calls, copied on the thread that seals. So the console's program reads it, once for all pages, and on a thread of its own: the board matters most just when the log is away.
- **Z7: compare the lists' items.** The same file run again looks alike. A condition in the log, as `SkipItem` has, would need an identity for each run in the stored cue sheet. The check leaves one round trip in which a list can still be replaced unseen. That was [mended later](bug-a-stop-ends-the-next-set-list.md).
- **Z8: watch `cpu_s` fall.** It need not, after a gap.

## Tests

`web/console/test/controls.test.ts` (Z4, Z7, Z9, Z11), `web/test/console-truth.test.ts` (Z5, Z6, Z7, Z10, Z13), `web/test/console.test.ts` (Z8), and the tests of `console::live::watch` (Z5, Z8, Z9).

## Cost

While a page is open, the log is asked for its calls every 5 s. Each button of the set list takes one more round trip. A stored move has one more field, which is empty in older formats.
