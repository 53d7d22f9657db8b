# A change "with no stop" stopped the show, or undid a revocation (TO2, TO3, TO4, TO7, U10)

**Found by** independent tests.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| TO3 | The last working gate was removed while the other was drained | The plan counted parts in the file | It asks those that stay, and refuses if they cannot take over |
| TO7 | All three directors moved at once, and ticks were late | No director had to stay | One must, or it takes a switch |
| TO4 | New inner ports for three kinds of part stopped finality | A restarted part knows only the new file, and looked for archives that had not had their turn | That takes a switch if a part of another kind starts too |
| TO2 | An older copy of `keys/` let a revoked key in again | Only hashes of `authority.pem` were compared | Each machine refuses earlier editions of its authority. Another `tickets.pub` is listed as a difference |
| U10 | An idle machine that had missed `--new-authority` was never used, and nothing said why | Any failed request counted as "off" | `--new-authority` names the machines that are off, and `--players` refuses if one runs but takes no orders |

**Tests.** `no_part_is_ended_that_only_a_drained_or_dead_one_could_take_over_from`, `to_move_every_director_at_once_takes_a_switch`, `new_inner_ports_take_a_switch_if_a_part_of_another_kind_would_look_for_them_too_soon`,
`keys_from_before_a_replacement_are_refused_and_a_new_authoritys_are_not` and `a_machine_that_runs_with_another_authority_is_not_taken_for_one_that_is_off`.

**Cost.** Two kinds of change now take a switch, and say so. A change that ends parts first asks every part for its status.
