# Looking in from outside

The console must show every body, and must not cost the show anything that counts. No process may step the whole world to get
it.

## Where the picture comes from

Only the third way was built. The other two were set aside on paper.

| Way | Why not, or why |
|---|---|
| A part on the inner network, which asks lanes for scenes as a gate does | Every lane would encode and send its whole lot, on the thread that steps it. It would need a certificate and a line in the file. |
| Checkpoints from an archive | They hold all of a body, but come once a second, and say nothing of who touches whom. |
| The surveys that the leading director already gets | Five a second, 16 bytes a body, with islands and the contacts across cuts. They are shared and immutable, so the monitor keeps a reference and serves it from its own thread. |

Surveys have no pressure. Adding it would make a sighting 20 bytes, for every show and all the time, to serve a view that is
seldom open. So pressure alone is taken from an archive's last checkpoint, and only while a page shows it.

## What it costs

37 to 39 processes on one computer, a development build, and a script that asks at the page's pace. The figures are milliseconds of
CPU time in each second, over 7 s, from `/proc`. The load average on 32 cores was over 100, and 26 in the last run, so nothing
here says anything about finality.
The bodies' players had gone, so the show's own cost is at its lowest.

| Bodies | Page | All monitors' threads | Of that, the leading director's | The console's process | All the parts' other threads |
|---|---|---|---|---|---|
| 8,178 | closed | 0.6 to 0.7 | 0.02 | 0 | 2,066 to 2,226 |
| 8,178 | open | 9.1 to 11.0 | 2.0 to 3.2 | 21 to 33 | 2,120 to 2,278 |
| 14,095 | closed | 1.3 | 0.03 | 0 | 2,434 |
| 14,095 | open | 8.5 to 9.9 | 2.6 to 2.7 | 30 to 37 | 2,423 to 2,599 |
| 38,436 | closed | 1.2 | 0.04 | 0 | 5,225 |
| 38,436 | open | 8.8 to 11.6 | 3.6 to 4.0 | 38 to 53 | 4,960 to 5,357 |

Most of the monitors' share is the asking of each part, about 0.2 ms, so it grows with the parts and hardly with the crowd.
Each run aimed at 40,000 bodies. In the first two the cluster declared overload and let no more in. In the third they came in
waves, which were stopped after 50 s. None had players connected, or 400 nodes.

In the recording of the third run, a seek to a checkpoint's tick took 30 ms of CPU time, and one to the tick before a
checkpoint, which is the worst case, took 1,740 to 3,470 ms.

For a rehearsal of 350 players, the page's four stages agreed with the report's to 0.1 ms in the four slow ticks compared.

## A drained part stays

The plain way to drain is what SIGTERM does: hand over, and end. But every supervisor, ours included, starts a part that has
ended, and the director then gives it work again. So an operator's drain leaves the process running, and saying that it is
draining. That also makes it safe: a drained replica still votes, and a drained sim node is still cast if nobody else is left.

## Wrong guesses

- **The first page showed a tick that was stepped after 1,294 ms, though no gate heard of any later than 470 ms.** It was at
  the very edge of the 15 s that monitors keep. A lane that starts from a checkpoint steps old ticks again, and for that tick the
  first stepping had been forgotten and the second had not. Ticks from before that edge are now dropped.
- **A test took it that a player under a new barrier comes out at its side.** It failed, though nothing was wrong: with no room
  at the side, the rules lift a body out by the top. The test now asks how deep the body is in anything solid.
- **`status` counted 2,148 of 2,500 bodies after a kill,** while the console counted all. It had kept only the last lot that each
  node stepped, and a node that takes over has two.
