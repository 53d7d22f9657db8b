# With 64 cues open, the operator could not go off air

**Found by** a review, and shown by an independent test.

**How it showed.** A performer had 48 cues waiting, and a set list held 16 topics. `operate cue operator.off-air` was refused, and the broadcast went on.

**Cause.** The order counted against the 64 open cues like any other.

**Fix.** An order by hand to go off air or back on *now* has 16 places of its own. Each ends the last as it starts, two seconds later, so they fill only at eight orders a second.
A log of an earlier format is read as it was written, with its refusals.

**Test.** `the_operator_can_go_off_air_and_back_on_however_full_the_sheet_is`, in the crate `cluster`.

**Cost.** One flag in each entry of the control group.
