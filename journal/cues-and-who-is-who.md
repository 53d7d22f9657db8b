# Cues, performers and who is who

A concert needs three things that the world's step does not: messages that reach everyone before a given tick, a band that everyone sees, and names.
[docs/cues.md](../docs/cues.md) says what was built. The options below were weighed on paper, and only the chosen ones were built.

## Where cues live

| Option | Why not |
|---|---|
| In the notice | Every part follows it, so each cue would send a checkpoint's charts to some 500 processes that have no use for them. |
| In the orders alone | Gates do not follow orders, and one that starts mid-song would have to read history to find what holds. |
| **A sheet in the control group's state, pulled with the notice by those who ask** | Chosen. Each cue is also copied into the next orders, for history. |

The set list runs in the same state machine, one step for each sealed tick. A console that ran it would stop the show when its tab closed, and a director
would need to hand its place in the list to the next. The price is that pausing takes two seconds, since the cues before then have already gone out.

A performer's refusals are logged too. Otherwise a stray copy of a refused cue could be taken a moment later, after its performer had been told no.

## Getting them to players

A client keeps one number, and a gate keeps nothing that the client cannot tell the next. Waiting for a time-out would give a player 300 ms away three chances in
two seconds, so the gate repeats every 200 ms instead, which gives eight. A client that ignores cues costs a packet every two seconds.

The simulator found three faults in that.

- **A newcomer's cues were chosen by the clock.** Of 400 seeds, with 13,651 cues heard 391,588 times, seed 259 lost one. The player had joined during an outage, when the
  clock is far ahead of the ticks, so the gate took a cue that was still to come for over. It now goes by the last final tick.
- **A full page hid the cues behind it.** A partner, or a new gate, does not know what the player has, and sent all that was still to come, up to one packet. Large cues that the player
  already had filled that packet, and three newer ones came 0.3 s late after a gate was killed. My first guess was that large cues were repeated too seldom; sending them more
  often changed nothing. Pages now take turns. Repeating large pages less often, to spare thin lines, was taken out during that search and has not been tried again.
- **A stray copy gave a cue twice.** In the next 400 seeds, a performer in seed 107 left and came back on the same connection. A copy of their last cue then arrived, and was judged
  afresh for the new body. Inputs name their body for just this reason, and now cues do too.

## Performers and friends

A performer is a bit of the pose, so a gate finds the band in the scenes that it already has, and needs no list. Each frame carries a third of the performers and
friends, which keeps frames the same size. All of them in every third frame would save a few headers, and make that frame spill into a second packet.

## Names

A copy of every name at every gate would need a snapshot for each gate that starts. Instead a gate asks any control replica for what its players ask, and keeps it: a body's name never changes.
The first version put an unanswered question back in the queue with every reply. So 59 players who asked about bodies that had never joined kept an honest one from any
name, as `crates/cluster/src/gate/tests/show.rs` showed. Each question now has one turn.

The control group does not know where anybody stands. So the gate says where the friend of a `beside` is, and is believed only within the ticket's area.

## From one generation to the next

`restore` and `upgrade` first dropped the cues and the set list. History had every cue, but of a set list only a note that one was run. The orders now hold the list when it is run, and its playhead after each
command, so `restore` can run it again to history's last tick. The playhead is not in every tick's orders, as those go to every sim node.

A new generation skips ticks, by up to a day's worth. Left at their ticks, a song would be over and the cues to come would be lost. So the show is moved on by the ticks that were skipped, which is what a plain
restart does to it by restarting the schedule.

## Once, across a restore

A set list's cue has a *place*, which is the same when a restored world gives it again under a new number. Sessions used that to tell it as moved. But a restore ends every session, so on real processes the memory went
with it: a game that joined again was told 10 to 21 cues a second time. Our tests had kept one session alive throughout. And after 40 s of outage two jumps never came, as the client took some seconds to find a gate and was then served as a latecomer.

| Option | Verdict |
|---|---|
| The session joins again by itself | Programs rely on `ShownOut`: their inputs are in doubt, and their body may be another |
| A lasting id on each cue, and each game keeps a set | Every game would write the same code, with the same bound on its size |
| The hello lists what the player has had | A new protocol, and thousands of entries in a packet |
| The game makes the next client from the last | Built first. A game that followed the released manual still got its cues twice, and each of four SDKs had one more call |
| The library hands the record on to any next client of that player | Another venue with the same set list would have its first cues told as moved |
| **The library hands it on if `Welcome` names the same world and player, and another cluster** | Eight more bytes in a welcome, and one table for the whole program. At first only `ShownOut` left a record, and a game that closed its client during the outage got 19 cues twice. Now the table shares each session's record from its welcome on. A game that closed its client may have taken its scene down, so it is told again what lasts |

The gate needs to know only that the player is no latecomer, and the log knows that: the session is the first to take a restored body. Spectators have no body, so they miss the moments that pass before they are back.

## One set list at a time

A second stage's list ended the first stage's song and lights, and said nothing. Letting both play would need names for lists in pause, skip, stop, the console and history. So a second one is refused.
We thought of refusing only a list that shares no topic with the first, so that scripts which replace a list would go on working. But two stages may share `announcement`.
`PUT` was documented to replace, so it still does. `operate` and the console, where a person makes the mistake, use a new `POST`.

## Performers from a partner

While a gate was down, only 75% of players saw a performer in the worst second of `touring.toml`: they had final ticks from their partners, and nothing else. A partner has the same provisional view as any gate,
so it now adds a third of the performers to each frame. Friends would need the player's list at the partner too, and are left out.
In a simulated concert whose gate is killed, players went 1.4 s without a performer before, and now under 200 ms. In `touring.toml` on real processes (1b6405b, one run), 100% of players saw a performer in the worst second, with nothing excused. That run failed on other counts: after the gate's kill, 24 final ticks reached a player late, and two other guards were missed.

The simulator's check of the set list had never been seen to fail. It catches each of three planted bugs: an item that ends a tick early, a resumed song that starts from its beginning, and a pause that is ignored.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**After a restore** ([the manual](../docs/cues.md))

A `restore` ends every client with `ShownOut`, and the show goes on from some seconds earlier. Make a new client. It knows which cues the player's last one has had, in any SDK, if both are in one run of your program, and that has let in under 256 other players meanwhile.
A page that reloads in between must keep the bytes of `ended.cuesHad()`, and pass them as the option `cuesHad`. Any other new client is a latecomer.
If the last client did not end as `ShownOut`, as when your game closed it, the cues that last come as `cue` again, so that you can set the scene. Moments do not.

Each of those cues that the venue sends again comes as `cueMoved`, with its new tick and under the number that it first had. That includes a set list's cues of the lost seconds, which the venue numbers afresh.
Take from the new client what holds, as a cue that was given by hand in those seconds is lost.

A player whose body was restored also gets the cues that have passed since the restore, within the limits above. A spectator is a latecomer, and so is a player who had joined in the lost seconds.

History has every cue, and the console's replay lists them.
