# Godot's tall newcomers, a bad set list's exit code, and SC7

**Who found them.** Independent tests, the first by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Godot drew a small body at its full height: at half size 1.7 m, against a solid of about 0.5 m | Only its width was scaled | Its height follows the protocol's formula, for the slimmest build, so that none is too tall | `a_small_body_is_drawn_no_taller_than_its_capsule` |
| `operate set-list run` exited 1 for a bad file, where other bad input exits 2 | The cluster reads the file, and every refusal was a failed run | A 400 or 413 is bad input, and the error names the file | In `processes::concert` |
| SC7: after an outage, a stream's samples repeated a tick, or went back up to 57 | That is meant, as the schedule may be put back. Only the protocol's page said so | The page on streams and each library's reference say so | None |

**Cost.** None.

**A lead that was out of date.** The C library was said to keep only 33 streams. It keeps 1,024 since d55c80890, and `every_stream_of_the_last_second_has_its_sample` tries 300.
