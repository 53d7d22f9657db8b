# Players never got the last ticks before a switch (N12)

**Found by** an independent test of a record of clients.

**How it showed.** A player played through `change --shards 2`. Nine final ticks, which applied six of their accepted inputs, never reached them. Just after the switch, `exact` said `NoLongerKept` of ticks that were under 120 final ticks old. History had them all, and no state was wrong.

**Cause.** The command stepped the old generation's last ticks itself, and nobody announced them. The new gates and sim nodes began at the opening, with nothing of the ticks before.

**Fix.** The old generation is told its last tick, and makes that final before it is halted. Archives answer `exact` for the ticks since its last checkpoint. [The options, the cost and what is left](../the-last-tick-of-a-generation.md).

**Tests.** `a_generation_that_is_told_its_last_tick_ends_with_that_and_has_sealed_what_makes_it_final`, `no_tick_is_left_out_that_has_an_input_or_may_have_become_final` and `one_archives_word_on_an_earlier_tick_is_never_taken`.
On real processes, `some_switch_costs_a_player_no_final_tick` and `the_last_final_ticks_can_be_asked_for_after_a_switch`. `each_of_the_last_120_final_ticks_can_be_asked_for_after_a_switch` is expected to fail.

`a_switch_costs_players_no_final_tick_once_its_stop_is_over` is about the new generation's first ticks, which go by while players dial again. This fix does nothing for those.
