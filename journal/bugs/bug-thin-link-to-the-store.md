# After an outage, history never caught up over a thin link

**Found by** an independent test of the operator's tools.

**How it showed.** The link to a mock bucket carried 2.5 times what the show made. After an outage of 40 s the store got nothing in the next 160 s, and 272 writes were given up.

**Cause.** A standby began to write once `archived` had stood still for 4 to 8 s. An upload of a backlog is 16 segments, and took 13 s. So all three archives sent the same files over
the same link, each all 16 at once, which takes 38 s. Every request ran out of its 30 s together, and the same was tried again. Even with no time-out, none of the three would have
stopped: only a failed upload was dropped on being overtaken.

**Fix.**

- A standby that sees `archived` move gives the writer as long as its next upload's ticks took to make, and the usual seconds.
- An archive whose upload arrives after another's stands by. Those that go on end their uploads at the same ticks, so that one wins.
- After a failed write, files go one at a time. Each that lands is kept.

The first case now catches up within 40 s, and gives up no write.

**What failed.** Sizing each upload by how long the last one took, so that standbys stay out. Sharing the link makes an upload slow, which looks like a far store, and that wants larger
uploads. At 1.7 times the show history was 3,465 ticks behind after 160 s.

**Cost.** If the writer dies while history is catching up, another takes over after up to 38 s, not 8. The first upload after a failure takes a round trip for each file.

**Tests.** `history_catches_up_over_a_link_that_carries_only_one_archives_uploads` in `archive`, and `files_that_have_failed_together_are_sent_one_at_a_time` in `server`.
