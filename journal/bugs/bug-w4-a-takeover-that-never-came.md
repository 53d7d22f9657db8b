# Bug W4: a busy connection could stay on quinn for good

**Who found it.** CI, once: `nothing_that_a_shared_connection_sends_is_lost_while_it_is_taken_over`.

**Cause.** A stranger's packets wait in a queue, of which a gate that is short of time reads one in a turn. A takeover waits until none of the
connection's is left there. Meanwhile quinn's packets are recorded, and once the record has 256 kB the takeover is given up.

**The first fix** is in [the data path's page](../own-data-path.md#a-takeover-that-never-came): the last of those packets brings a try. It had no test that
failed every time. Writing one showed that half of the cause was left. Once the ticket was accepted, new packets went past the queue, and the old ones
still came at a stranger's pace: the gate read 0, 6, 1, 2, 3, 4, 5. By reading, enough starved turns would fill the record all the same, and quinn drops
a packet that is over 128 behind as a repeat.

**Fix.** When a connection is admitted, its packets leave the strangers' queue, and are read before any that came later.

**Test.** `packets_that_waited_as_a_strangers_are_read_first_once_admitted_and_the_takeover_follows_at_once` uses up the strangers' slice itself, so it
needs no load. It checks the order, and that one flush later the connection has been taken over. The test that failed in CI is unchanged.

**Cost.** One pass over a network's waiting packets, in a turn in which one of its connections was admitted with some of them.
