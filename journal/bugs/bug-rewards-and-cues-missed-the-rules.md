# Rewards and cues missed a show's rules, or came twice

**Who found it.** Four independent tests, on real processes. The bounds of the record were known from the manual.

| Ids | How it showed | Cause |
|---|---|---|
| A3, H2, U4 | A fan reloaded with a new reward, and the rules never got it | Only a join logged a ticket's reward, and not a takeover or a renewal |
| A4, H4, W2 | Of several rewards during a halt, or on short visits, only the last was given | A new one replaced one that waited, and the log called each given when its body left |
| A5 | A reward that had waited through an unload was given twice | The log took it for one that the unload had erased |
| W1 | A reward in the 2 s after an unload was lost | The outgoing module took it, after the record had been erased |
| J9 | A reward or a vote counted again after 16 later rewards, or 100,000 other players | The record forgot its oldest |
| A2, H3 | A cue never reached rules that were unloaded and loaded before its tick | The unload dropped the show's state, with its cues |
| | A cue that fell due while the rules were absent or halted, or on which they trapped, was lost | It was dropped on purpose |
| A6 | A sound cue was refused as one that would trap | It was tried on a crowd of one |

**Fix.** [Each is held until the rules have taken it](../rewards-and-cues-are-held.md), which also has the cost.
A cue for now is tried on the real number of bodies. One for later, or for an empty venue, is refused only if it traps on crowds of 1, 12, 1,000 and 40,000.

**Tests.** `the_rules_take_each_reward_and_cue_once_through_takeovers_halts_unloads_switches_and_restores` searches 60 seeds of 200 such steps, with a real leader and real modules. The simulator's shows with rules have rewards too.
Also `no_number_of_later_rewards_lets_an_old_ticket_claim_its_own_again`, `a_reward_that_waits_in_a_body_of_the_seventh_rules_is_given_once_and_one_that_it_has_had_no_more`,
`a_cue_that_finds_no_rules_or_a_trap_waits_for_the_next_module_but_not_in_ticks_of_the_seventh_rules` and `a_cue_is_tried_on_the_crowd_that_there_is_or_on_several_if_that_is_not_known`.
