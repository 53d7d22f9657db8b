# The Godot add-on

**The problem.** A studio on Godot had only the C header. GDScript cannot call C, so each would write an extension of its own,
with its own mistakes about axes, threads and unloading.

## What it is built on

| Option | For | Against |
|---|---|---|
| C on the engine's raw interface | Builds in a second. A 50-line trial drew a crowd. | Each signal, dictionary and type check is hand-written calls through function pointers. |
| godot-rust on the Rust `Client` | No unsafe code. The view is drawn in the frame that asks. | The queues, the renewal and the catching of panics would be written again. The view would take 1 ms of the game's thread at 40,000. Not built. |
| **godot-rust on the C library's crate** | It only converts values. The view is drawn on another thread. | A first build takes 10 CPU-minutes. One file of unsafe calls. |

That build time keeps it out of the workspace and out of `./test`. The lint only checks its format, and `godot/check` runs clippy.
It cannot drift far unseen, as it uses only what is in the C header, which a test pins.

## What it costs

Medians on the game's thread, on a busy AMD EPYC, from `godot/check`.

| | Milliseconds |
|---|---|
| Both nodes, with a real crowd of 1,004 | 0.16 to 0.18 |
| Filling the buffer for 1,000 made-up bodies | 0.007 to 0.013 |
| The same for 40,000 | 0.26 to 0.52 |
| Both nodes, with 1,004 bodies in a buffer for 40,000 | 1.1 |

No recorded crowd can be fed to the C library, so 40,000 real bodies have not been drawn. The sum of the last two rows is an estimate of it.

## What went wrong

- **A step did not always show in the next frame.** The first check acted after a frame was drawn, microseconds before the next took its picture,
  and the library's thread had not yet drawn another. A game acts in `_process`, with a whole frame's rendering to go, and so does the check now.
  An input made in `_input` or `_physics_process` shows not in that frame but in the next.
- **`renew` said that the session was over** if nothing had been connected to `renewal_needed` before the join. It now says what to do.
- **The first headless import crashed at its end.** That is the engine's: its issue 111048 reports it of other extensions. The check opens the editor in a window.
- **The player was hidden in a pit,** with 98 pixels showing. The example draws them taller.
- **With four clusters at once on six shared cores, 2 of 9 checks failed.** Both waited in vain at a join, probably at shut doors, and one had also
  found the player off the floor, for a reason that is not known. The check now queues, and says what it heard when it gives up.

A script on the client's node would replace its `_process`, so it runs on the engine's internal notification. The library is linked with `nodelete`,
because the engine unloads it while a client's threads may be running. That is a precaution: no crash was seen.

## Other platforms

`tools/test-platforms` plays the C library under Wine and qemu, and the C# client on .NET. All passed with no change to the client.
Under Wine 8 it fell back to a WebSocket over IPv4, and used WebTransport over IPv6. It is run by hand, because each cross-build
compiles the standard library too, at 8 CPU-minutes. Bevy has no example: its first build took 18 minutes, and one that nothing compiles would rot.
