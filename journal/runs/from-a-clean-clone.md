# From a clean clone, as a new user

0b2181b5 was tried from its README and manual, in Chromium, on a computer whose load was 200 to 800. So no deadline was judged.

| Tried | Result |
|---|---|
| `./show`, and every block of the tutorial | As written. The rehearsal was void, as the tutorial warns, and broke no promise of safety |
| Another game: statues, with a word to enter, a cue for the light, a pass to a lounge, an event and a reward | It compiled and ran at the first try, with four real clients. The scenario's `data = 1` was refused, as it must be text |
| The cluster's file, a scenario, keys, tokens and tickets, each saved in 10 to 29 ways | The clean result, or a refusal that names the cause, but for one crash |
| 20 slips in a file with zones and spares, and nine files that are no module | A spare's zone and ports were taken in silence |

## What was wrong

| Fault | Cause | Now |
|---|---|---|
| A spare in the zone `"C"` was accepted beside `"c"`. By reading, a repair could then give that zone a majority | Only parts' zones were compared for spelling | Spares' are too. A blank zone is refused, and so is a `first_port` that leaves no ports |
| `keys = ""` overflowed the stack | The empty path is its own parent, and making a folder first made its parent | It is refused by name, and the recursion ends |
| A first `status` on loopback said that every link took 586 ms | By reading: a first question of the time was left out only if its *answer* came in the first rounds. One timekeeper ends those, so a queue of questions behind another's handshake was counted | It goes by when the question was asked |
| Under overload, `status` sometimes said `0 bodies` with 2,098 inside | It added up what each owner had stepped in the last second | It takes the log's count for the last final tick, from the director that is furthest. To have owners remember for longer would count a deposed owner's bodies twice, and a dead one's not at all |
| The manual of rules had no scenario that plays a game, and its client's example used a name that it had not defined | | Both are there |

Narrowing the console's legend, so that it leaves the scale in sight, made it taller, so that it could lie over the stage. Clicks now pass through it.

## Left as it is

- A ticket's, a token's and a key's file may have any line endings. A TOML file with bare carriage returns is refused, as TOML says.
