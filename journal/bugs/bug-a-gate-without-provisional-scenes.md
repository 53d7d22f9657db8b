# A gate that was cut from a lot's owner kept its players

**Who found it.** An independent check of clients' records against the promises.

**How it showed.** Two machines of three could not reach each other. Two or three players of 15 had no provisional state for all 12 s of the cut. Every final tick came.

**Cause.** Only a lot's owner sends provisional scenes. The gate had the final ones from an understudy, in time, so no partner covered, and a client leaves a gate that shows nothing only while its partner covers. Most directors heard the owner, so it kept the lot.

**Fix.** A gate is *blind* if its newest final tick has a peopled lot whose provisional scene is older. That needs no time-out, and is false while the whole venue waits. It says so in its heartbeats at once.
After half a second it sends its players to a steady gate that is not blind, by the same way as for stale ticks. It goes on saying so for half a second after it sees again, so gates that recover together do not swap players.

| Option | Why not |
|---|---|
| Clients leave any gate that shows nothing | All would change gate whenever an owner is slow |
| A blind gate says that it is not steady | A failing machine with an owner and a gate would leave that gate's players no refuge |
| Give the lot to another node | Under some cuts no node reaches every gate |

**Cost.** One byte in a gate's heartbeat. All of the gate's players move, also those of other lots. If every partner is blind too, they stay.

**Tests.** `a_gate_that_gets_final_scenes_but_no_provisional_ones_sends_its_players_on`, which failed without the fix, and `a_gate_that_lacks_provisional_scenes_says_so_and_is_a_refuge_only_from_stale_ticks`.
