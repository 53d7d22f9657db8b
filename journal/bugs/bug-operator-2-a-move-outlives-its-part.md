# `change` put a new part where an earlier one of its name had been moved

**Found.** By an independent test of the operator's tools. A gate was moved by `repair`, removed, and added again at its first address. It started on the other machine, and the operator's file was rewritten.

**Cause.** The move outlived its part, in the replicas and in `moves.json`. It was told from a new part's only by its origin, which was the same.

**Fix.** `change` asks first which parts the cluster has, and follows only their moves. A machine that carries out a change forgets the moves of parts that its old file lacks. If a replica still remembers one that would hold, the change takes a switch.

**Not taken.** To forget a move when its part is removed would not last, as running parts save all that they know with the next news.

**Cost.** A switch, as the manual already said.

**Tests.** `a_part_that_was_moved_and_removed_is_added_again_where_the_file_says`.
