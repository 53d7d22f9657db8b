# Bug 90: large crowds have late ticks (open)

**How it showed.** Full houses had 54 to 85 late ticks on many machines, and more on one that the bots shared. No state was wrong.

**What was mended.** Doors closed too late, or never, for [one heavy lot](bug-82-one-heavy-lot.md). Two more things in the logic kept a cluster overloaded:

- **Gates sent players to each other.** An overloaded gate sent on an eighth of its players five times a second, and the director reckoned each such group as 6% of the taker's time. They take two seconds to show in its load,
  and by then it had most of them, and was overloaded itself. In a model, two gates with 1,500 players a thread between them moved 11,332 in a minute. Now the director says how many go, and sends a gate only as many as
  it has room for, counting those on their way. The test is `relief_does_not_overload_the_gate_that_gives_it_and_send_the_players_back`. It costs a slower relief where the only taker is nearly empty, and two fields of the inner protocol.
- **Lanes were passed round among starved nodes.** Where every node is kept from running now and then, each in turn was quarantined or taken for dead, and each new lane stepped its lot again from the checkpoint. Nine real nodes
  on a crowded computer started 918 lanes in 85 s. Now, while three in four nodes stall, stalls move no work, and a node may be silent for 0.6 s longer. In `lanes_are_not_passed_round_among_nodes_that_are_all_kept_from_running`
  525 lanes became 155, and the longest standstill went from 0.8 s to 0.4. The cost is that a node which dies at such a time is replaced 0.6 s later. The real run could not be repeated under the same load.

**What we looked at, and left.** The thread of a gate that hears announcements indexes at most 12 ticks in one turn, and so many only after it has been held up for 400 ms. Doors close after 1.5 s of strain. Sooner, a crash or a rush of joins would close them.

**What is left.** When a lane's step takes longer than a tick, ticks are late. Closed doors cannot help those who are in, and the final lane has no work that it may drop.
No full house was run again.

**Test,** expected to fail: `lanes_that_have_no_room_make_no_tick_late`.

**The comb.** An island shaped like a comb gave its solver 4.3 times the median lot's bodies: all within 2.5 m of it, which is the whole pit. To cut it would break the guard on whole islands. Now a lot with over three times
its own number in its rectangle keeps only those within about two pairs of it (`trim_to_halo`), which makes 1.2 times. Its tick took 0.58 ms and takes 0.39, against 0.18 for the median lot: what is left is a glance at each body
that it is sent. It is still sent all in its rectangle, 56 bytes each in every tick, and its owner predicts a thinner rim. The tests are `a_comb_costs_its_node_no_more_than_twice_any_lot` and `a_lot_that_is_strewn_through_a_riot_…`.
A first try, which trimmed only after the usual search, passed the first test and saved almost no time.
A review stepped scattered pieces, trimmed in that way, on 25 random sites with throngs and specks: each had the bits of the whole in every tick.

**Review.** The relief of gates and the rule for starved nodes were read only, for overflows, stolen keys and a relief that never ends. Nothing was found.

**Since then** [sim nodes have become cheaper](../what-a-sim-node-costs.md), and a comb's halo takes about a quarter of those bytes. A lane whose step takes longer than a tick still makes ticks late.
