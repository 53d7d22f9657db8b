# Lost scenery, a page in the wrong folder, and a gate that ended with its shell (U2, U12, J35)

**Found by** independent tests.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| U2 | After `init --scenario`, the page got 404 for the scenery | A scenario kept only the venue of a venue's file | It keeps the scenery, and `init` writes it | `an_imported_venue_keeps_its_scenery` |
| U12 | `watch-page` said to serve a folder with no broadcast | On several machines a relative folder is each archive's own | It says where to copy the page | `only_a_place_that_has_the_broadcast_is_said_to_be_served` |
| J35 | A gate once ended with nothing logged, as its shell did | SIGHUP ends a process so. That it was the cause is inferred | `run` ignores SIGHUP | `no_machine_that_runs_is_given_up_for_dead_and_none_ends_with_its_terminal` |

**Cost.** None.
