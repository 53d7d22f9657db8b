# Samples came late, were lost, or were refused (H8, N8, U5)

**Found by** independent tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| H8. A sample came 600 ms late, after a stall of either gate | Its wait counted from when each gate read it | It counts from its arrival at the first gate's computer, and that time goes with it to the others | `a_sample_that_has_waited_through_a_stall_of_either_gate_is_dropped` |
| N8. None of a 17th performer's samples came, and nobody was told | Streams used the list of those who are shown at any distance, and each kept one of 16 places | Any performer has a stream. Only a sample on air takes a place, and streams take turns at those as at the bytes | `any_number_of_performers_may_stream_and_they_take_turns` |
| U5. `stream` threw while the client fetched a new ticket | The session counts as out meanwhile | One that expects a renewal and keeps its body takes the sample, which is dropped if it gets old | `a_performer_who_waits_for_a_new_ticket_may_go_on_streaming` |

**A wrong guess:** that the kernel's stamp was enough for H8. The first script still showed 8 late samples of 8, as TCP merges what waits and keeps the last stamp.
So a thread also notes its last gap of over 200 ms, and dates a sample from before the end of that by its own tick: `a_sample_that_was_made_early_in_a_stall_is_dropped_though_it_seems_to_have_just_arrived`.
Going by the tick always would drop every sample of a performer who is 200 ms away.

A refusal for the 17th was not chosen: it needs a new message, and who is 17th changes as others leave. Nor were 64 places, which only move the limit, and widen a row that every frame reads.

**Cost.** Eight bytes more in each sample between gates. The time between two gates now counts towards the 200 ms.
