# A timely input was refused in a calm simulated show

**Who found it.** A hunt through 20,000 seeds: `hunt mixed 2014810`.

**How it showed.** An input reached its gate at 10.9994 s, seven ticks into its window, and was refused as late. The show had no fault, only a drain and changes of rules.

**Cause.** The simulator's. At the show's end, at 11 s, it starts every drained part again. This gate had been draining for 3.3 s and still served players who were on their way, so the start killed it, with the input in it.
The rules, which were suspected first, had nothing to do with it.

**Fix.** In a calm show a drained part is started once it has ended, as a supervisor would. In shows with faults it is still killed.

**Test.** `a_drain_that_outlasts_a_calm_show_loses_no_input`. The oracle is unchanged.

**Cost.** None.
