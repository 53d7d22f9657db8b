# Bugs R7, U2 and Q8: a venue that was empty, stale or in another encoding was confirmed

**Who found them.** An independent test of users' reports (R7), a reading of the journal (U2), and a test of suspected losses (Q8).

**How they showed.** `PUT /venue` with no text, or sent by `curl -d`, which makes a file that begins with a comment into one comment, got 200 and took away every barrier and zone rule.
One that named no version, and was made just after another's change, replaced that change; both callers got 200. A set list in Latin-1 got 200, and fans were sent U+FFFD.

**Cause.** What a venue file leaves out is as in the Plaza, so no text is the bare Plaza. With no version, only the time told whether a caller could have known of the last change ([bug 3](bug-03-two-changes-to-the-venue.md)), and time shows nothing. Bodies were decoded by `from_utf8_lossy`.

**Fix.** A venue is refused if it has neither `zones` nor `blocks`, or leaves one out and would thereby change it. One with no version is refused with 428 once any call has changed the venue,
or the log has forgotten a call that may have. So all the rules about rivals and their timing are gone. A body or a query that is not UTF-8 gets 400.

| Not chosen | Why |
|---|---|
| Always require a version, `zones` and `blocks` | Written first. But three of the testers' own scripts set a new world up with a part of a venue and no version, as the documents allowed. That undoes nothing |
| Keep what is left out | A script that had deleted every block would be confirmed, and delete none |
| Put the version in the file that `GET` gives | It misses whoever keeps a file of their own |

**Tests.** `a_venue_that_is_empty_or_has_lost_its_zones_or_its_blocks_is_refused`, `a_venue_that_names_no_version_replaces_only_the_one_that_the_world_opened_with` and `text_that_is_not_utf_8_is_refused_and_a_mark_or_crlf_changes_nothing`.
They replace three tests of the rules about rivals, which allowed what is now refused.

**Cost.** A script that changes the venue more than once must read the version first. Each change asks the log one more question. `add-barrier` no longer waits 0.8 s.
