# Three commands did harm that nobody had asked for

**Found by** independent tests, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `operate revoke` with an old `tickets.pub` revived a retired key | It put the operator's key in force, whatever that was. The log cannot tell a thief's rotation from the operator's | No call can change the machines' files. If their key is in force and the operator's is not, it keeps theirs alone, dismisses the stewards, and exits 1 | `revoke_with_an_old_copy_of_the_keys_revives_no_retired_ticket_key` |
| `change` removed the last working gate while every director was down | It skipped its whole check if the show had stopped for any reason | It checks each kind of part by itself | `no_part_is_ended_that_only_a_drained_or_dead_one_could_take_over_from` |
| `init --keep-history 6m` kept six minutes, where months may be meant | `m` is minutes | `init` refuses 1 to 24 with `m`, and gives both spellings | `bad_usage_exits_2_and_says_what_to_change` |

**Cost.** A script that means those minutes must write seconds.

**What is left.** `revoke` still revives a retired key if the machines were never given the new one either. `m` is still minutes in the cluster's file and in `prune --older-than`, where scripts use it.
