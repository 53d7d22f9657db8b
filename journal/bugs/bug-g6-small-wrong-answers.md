# Bug G6: a cue's numbers were changed, and a name was not found

**Who found them.** An independent test of the clients and the API. Its other two are [with the calls that never settled](bug-g3-calls-that-never-settled.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `POST /cues` sent 100.63390285878907 as 100.63390285878909 | The data was parsed and written anew, and that parse is not exact | Numbers are passed on as they were written. Spaces and needless escapes still go, as they would count against 400 bytes | `a_cues_numbers_reach_players_as_they_were_written` |
| A search for `ΝΊΚΟΣ` did not find `Νίκος` | Each letter was made small, which leaves `ς` and `σ` apart | Names are made small and then capital, which also joins `ß` with `SS`, and Turkish's four forms of I | `a_name_is_the_same_in_either_case_in_any_script` |
| By reading: a name or an id in a query in Latin-1 was garbled into another | Queries are decoded with replacement | The API refuses a query that is not UTF-8 | `a_name_in_latin_1_is_refused_and_not_garbled` |

**Rejected.** An exact parser of doubles: an integer of over 64 bits would still be rounded.

**Cost.** None.
