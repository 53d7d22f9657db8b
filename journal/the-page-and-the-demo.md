# The page and the demo

**No certificate warning.** The page comes over plain HTTP from 127.0.0.1, which browsers count as secure, so WebTransport is
allowed, and it accepts a self-signed certificate by its hash. A WebSocket has no such pinning. The choices were a warning
to click through for each gate, a relay in the page's server (a path that no real player takes), or gates that take `ws://`
from their own computer. They already did, so the admission just says to use it.

The browser test leans on the same facts. It does not tell the page which transport to use. It gives one browser a wrong hash
and the other no leave to use `ws://`, and each has to find its way in.

**The client runs in a worker.** The clock is read from pongs, and a pong that waits for a picture to finish reads as a
long way back, which sets the clock behind and stamps inputs late. With software rendering a picture took up to 2.5 s here,
against a window of 300 ms. In a worker the page still showed a delay of 1 to 22 ms. The main thread was not tried.

**The far crowd** ([since replaced](drawing-everyone.md) by real people). The grid gives a count for each square of 8 m. Each square has a fixed, endless list of evenly spread spots
and takes the first so many, so that a new count moves nobody. At 39,900 bodies, making the list took 20 to 65 ms of CPU and
casting it 30 to 60 ms (in Node, on a busy computer), which would be a stutter several times a second. It is now a generator
that gets 15% of each picture's time.

**An endless crowd** could have been one scenario a year long. But bots keep a record that grows, so they play sets of about
eight minutes, each in a new process with the same players, who come back to their bodies as after any lost connection.
Idle bots look all about, which is not how a concert looks; pressing toward the stage with no effort turns them to it.

**How tight a pit.** I guessed that 3 bodies a square metre would carry a surfer. Six visitors each asked to surf for 7 s. At 3,
two of them got up at all, and at 4, three. At 4.6, with the looser crowd around mixed in (about 5.2 in all), all six did, and
lay on the crowd for 64 to 71% of the time, the climb included.

**Its size.** With 1,200 bots, cluster and bots took 2.0 cores and 307 MB, held to four cores of a computer that was busy
with other work. So the demo brings 250 for each core. With 6,000 on that busy computer, only about 2,000 had got in after a
minute, so it stops at 4,000 unless told.

**Not measured:** the frame rate on any graphics card. There was none, and every screenshot was drawn in software.
