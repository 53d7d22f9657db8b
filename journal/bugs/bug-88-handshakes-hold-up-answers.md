# Bug 88: strangers' handshakes held up honest answers

**How it showed.** In a rush of strangers, handshakes took 5.3 ms of a gate's turn, against the 1 to 2 ms that the documents allow. No input or answer leaves meanwhile.

**Cause.** Four kinds of work each made a slice of their own, and the later packets of a QUIC handshake used the players' slice.

**Fix.** `Hub::serve_strangers` makes one slice, after the players have been read. The kinds of work take turns in it, a step at a time, so that a flood of one stops no other.

**Test.** `strangers_are_served_after_the_players_and_for_two_milliseconds_of_a_turn_in_all`.

**Cost.** A thread that is busy with players gives handshakes less time than it did, so a crowd takes longer to come in there.

**Review.** A review had 2,000 callers rush one thread that spent 0 to 8 ms of each turn elsewhere, on a busy computer. Before and after the fix, 95% were in after 0.8 to 2.4 s on either
transport, in up to half as many turns again. With both, some runs lost 5 to 20% of QUIC's callers, who did not dial again. A gate's death with 4,000 bots was void with both programs, for the load.
