# Bug 74: the check on bodies could not see a slow passage

**How it showed.** 407 bodies went through others in a closed pit, and the check, which rehearsals use too, saw none.

**Cause.** It asked for a change of sides within one tick.

**Fix.** `Passages` follows a pair for as long as each one's axis is inside the other, and counts it if they part on other sides than they met. It holds for bodies of any size. The test within one tick stays.
A rehearsal still looks at ticks side by side, and follows their `Encounter`s in order afterwards.

A rehearsal took any small body inside a solid for a joiner who was landed there. Those who are eased out are now small too, so it judges joins and moves where they land.

**Tests.** `a_body_that_goes_through_another_is_seen_once_at_any_speed` in `quayside-world`, and `a_body_that_takes_seconds_to_go_through_another_is_caught` in `quayside-rehearsal`.

**Cost.** None to a show.

**Review.** Read only. Whatever the check of one tick counted still counts. A joiner in a solid is now caught as it lands, and only a body that is being eased out is excused for its depth.
