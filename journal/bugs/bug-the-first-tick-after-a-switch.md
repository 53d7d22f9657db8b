# The first tick after a switch waited for the director to settle

**Found by** the simulator, once other changes had dealt a seed anew.

**How it showed.** Two of a new generation's first ticks were final after 405 ms. The leading director had started 93 ms late, as two of its first packets were lost.

**Cause.** A generation opens with an owner for each lot and no understudy, and a tick needs two machines. A director assigned nothing until it had been in touch with the log for 300 ms, so that it would replace no node that it had had no time to hear. That left 90 ms for its own start.

**Fix.** If no lot has an understudy yet, and it has heard every owner, it replaces nobody. So it waits only for one round of the spares' heartbeats, which is 200 ms.

**Test.** `a_switch_costs_players_no_final_tick_once_its_stop_is_over` asserts this before it comes to the failure that it expects.

**Cost.** A spare whose one heartbeat is lost gets no lane at first.
