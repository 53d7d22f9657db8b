# Slips in typed files and arguments went untold

**Who found them.** A trial of files and arguments as people save and type them.

| How it showed | Cause | Now | Test |
|---|---|---|---|
| A scenario whose venue file was empty took the Plaza | It did not read that file as `up --venue` does | One reader, which refuses it | `a_scenario_whose_venue_is_empty_or_a_scene_is_not_played_in_the_plaza` |
| A cluster's file, scenario or set list in UTF-16 was refused, though keys and venues were read. One in Latin-1 was refused with no line | Each had a reader of its own | The same reader, which names the line | `a_file_in_utf_16_is_the_same_file_and_one_in_latin_1_is_refused_by_its_line` |
| Of `sim-0` and `sim-00`, one was dropped. So it was with supervisors | Two TOML keys gave one number | Refused | `a_name_that_is_given_twice_is_refused_however_it_is_spelt` |
| `init --hosts a,a,b` put two replicas at one address | No check | Refused | The same |
| `init --first-port 0`, or 1, gave out port 0 | No check | Refused | `init_gives_out_no_port_0` |

Keys keep their lenient reader, as the text around a PEM block may be in any encoding.

**Cost.** None.
