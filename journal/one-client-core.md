# One client core

## The problem

The session, the frames' decoder and the whole crowd were written twice: in Rust, and in about 5,000 lines of TypeScript. Recorded conversations held the two sessions
together, but every change to the protocol was made twice, and the next is a new kind of frame. A prototype had shown that the Rust compiles to WebAssembly, at 159 kB gzipped.
Its speed had not been measured.

The copies had also drifted where no recording looked:

| | TypeScript | Rust | Now |
|---|---|---|---|
| An input before the body's first tick | Stamped for that tick | Refused as `NotYet` | Each as it was, by `Platform::acts_ahead` |
| A handshake, and the wait for the next turn | Two round trips, and 10 ms | One, and none | Each as it was, by `Platform` |
| Questions about exact state | Any number, five a second, and `TryAgain` is told at once | Four open, and each is tried four times | Rust's, fed five a second |
| A far body's facing | Turns between two showings | Jumps at each | Turns |
| The height of a walker whose showing is late | Stays | Goes on rising or falling | Stays |
| A packet whose second message is malformed | All of it is lost | The first counts | The first counts |

## What was built

`crates/client` without its feature `sockets` is the core. `crates/wasm` exports it, and TypeScript keeps the sockets, timers, promises, renewal of tickets and types.
The crowd is split in two. `Trace` turns slices into showings, which are plain data, and `Drawing` samples showings at any moment. So a page still decodes in a worker and draws on its own thread.
A view that predicts one's own body and blends the layers can sit beside `Drawing`: it needs frames and showings, which the session already gives out.

## What it costs and gains

`tools/time-client.mjs` plays 28 s of a real gate's packets through the public API, from a demo with 1,000 bots and 98 views a tick. For 40,000, the stream of the gate's
benchmark takes the place of its crowd. Figures are milliseconds of CPU time on all threads, compilation included, in Node 20. Each is the range of three runs, taken in turn on a shared AMD EPYC
that was overloaded, so trust the ratios more than the times.

| | e473556d | Core, `opt-level = "s"` (chosen) | `"z"` | `3` |
|---|---|---|---|---|
| Module, raw and gzipped, kB | | 329, 148 | 313, 140 | 430, 183 |
| The first `new Client` | 1 to 5 | 11 to 17 | 10 to 31 | 12 to 26 |
| Receiving a tick, 1,000 bodies | 0.67 to 0.71 | 0.25 to 0.29 | 0.29 to 0.33 | 0.31 to 0.33 |
| Receiving a tick, 40,000 | 2.2 to 3.2 | 0.56 to 0.81 | 0.68 to 0.88 | 0.52 to 0.72 |
| Drawing 1,000 | 0.05 to 0.06 | 0.02 to 0.03 | 0.03 to 0.04 | 0.03 to 0.04 |
| Drawing 40,000 | 0.92 to 1.88 | 0.36 to 0.46 | 0.40 to 0.62 | 0.34 to 0.60 |

All of the library, bundled and minified by esbuild, went from 96 kB to 436, and from 37 kB gzipped to 166. In Chromium the first `new Client` went from 1 or 2 ms to between 12 and 19 on a page, and 8 to 12 in a worker.
So a player downloads 129 kB more, which is what the venue sends them in 3.5 s, and spends a third or a quarter of the time on decoding.
Part of the gain in drawing is likely the loop's new shape and not the language. That was not measured apart. No phone was tried.

### Carrying the module

`new Client` is synchronous, and programs in the manual must run unchanged under any bundler. A separate `.wasm` file needs a top-level `await` and a bundler that knows of it. In a worker it would also lose messages that come
before `onmessage` is set. So the module is text inside the JavaScript, and is compiled on first use. Chromium has allowed that on a page's thread, up to 8 MB, since version 115.

| As | kB | gzip | Brotli | |
|---|---|---|---|---|
| A file of its own | 329 | 148 | 123 | Not synchronous |
| Base 64 | 439 | 190 | 159 | The first try. It cuts across bytes, which hides repeats from the compressor |
| Hex | 659 | 163 | 130 | The program's own web server does not compress |
| One Latin-1 character a byte, shifted | 427 | 160 | 130 | Breaks in a classic script that is served with no charset |
| **Base 86, with two prefixes** | 406 | 153 | 128 | ASCII, and each byte is always the same one or two characters |

Vite bundles each worker apart, which would have sent the module twice to the 3D page. A plugin of ten lines makes it one file for all. The console then fetched it for the sake of one constant that shared a file with `buildOf`, so constants have a file of their own.

### Making it smaller

We expected a standard library without panic messages to halve the prototype. It did not: the module is 10% smaller, though it now also has clips, venues and the bare protocol.
Of 299 kB of code, about 90 are the session, 40 JSON for reading a ticket's role, 30 the crowd and 17 B-trees. `wasm-opt -Oz` takes off 31 kB, but only 5 after gzip, which is not worth a second pinned tool.
The next step would be to read the role without `serde_json`, at the price of a second parser.

### The boundary

Rust builds JavaScript's values itself, through eighteen imported functions such as "new object" and "set field". So a new field is one line of Rust and one of a type, with no format in between to keep in step.
A scene's views cross as one array of numbers, and the crowd as one typed array for each column. `wasm-bindgen` was not tried: it needs a pinned tool of its own and generated glue, and the whole bridge is 200 lines.

- **Drawn columns are copied out.** An array over the module's memory is emptied whenever that grows, which any call can cause, and users keep these arrays. The copy is in the figures above.
- **One instance serves all clients,** because engines reserve gigabytes of address space for each, and one process may run thousands of clients. An object is taken out of its table during a call, and the stack pointer is put back after a trap.
  So a panic ends one client, which says so, and no other.
- **Objects are freed when they are collected,** as a closed client's getters still work. 300 dropped crowds of 11 MB each took the process to 370 MB.

## The kept module

`./show`, `./test` and `cargo install` need no WebAssembly toolchain, as the module is in the repository. `tools/build-wasm --check` builds it again with a pinned Rust and compares the bytes.
It builds the standard library too, with panics that abort at once and have no place. So no path or line number is in the module. A copy of the tree in another folder, with another `CARGO_HOME`, gave the same bytes.
So did added lines in `client`, `wire` and `world`, and unused new functions. A constant that was changed by one did not.
A first build takes a minute, and a later one 10 s. The toolchain came from conda-forge. The route through rustup has not been run.

## How we know that it is the same

- The module repeats all 70 recorded conversations to the byte and the microsecond, and reads and writes every vector of the protocol.
- Both clients were given the two recordings above. All frames, cues, boards and venues were equal, and every drawn position was within 0.01 mm. The only real difference is the way round that a body turns when it turns by exactly half a circle.
- TypeScript's tests of behaviour run on the core. Those that reached into the deleted classes were either already in Rust (four of cues, one of words), or moved there (two of drawing).

One guess was wrong. A ticket's expiry was at first read by Rust, which refuses the padded base 64 that a test's tickets have, and that test then looped for ever. Renewal is TypeScript's, so it reads the expiry itself.

## A hidden page

Chromium runs a hidden page's timer once a minute if it repeats, or if a chain of timers has set it. Other timers run once a second. A seated player is woken by packets, but one in the queue gets none, and is passed over when 6 s late.

| Option | |
|---|---|
| A ticking worker, made from a blob | Not slowed at all, but a Content-Security-Policy may forbid it, and the dialler's own timers would still be slow |
| **A timer that is set from a message** | Runs once a second, and needs no permission |

Two more things waited for a timer. A connection that opened sent no hello until the next turn, and now brings one. The WebSocket's head start of 300 ms ended only after the session had given the try up, so a hidden page now dials both at once.
In Chromium, with UDP dropped and timers at once a minute, a fan who never got in before now does. A page that the browser freezes altogether still loses its turn, and has it again if it is back within five minutes.
