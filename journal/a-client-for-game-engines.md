# A client for game engines

An engine calls a library from its main thread, in a frame of a few milliseconds, in a process that is not ours. So the C library
must never wait, never crash its host, and hand over 40,000 bodies cheaply.

## Who makes the array

The Rust `Client` keeps its session behind a lock. Its network thread holds that lock while it decodes the whole crowd, and while it
looks up a partner gate's name, which can take seconds. That was found by reading, and it rules out calling `Client` from the game's thread.

| Option | The game's thread | |
|---|---|---|
| Call `Client` directly | Waits for the lock, then works out every body | Can block |
| Publish places and velocities at 30 Hz | Works out every body | Twice the data, and work that grows with the crowd |
| **A worker draws the next picture when the last is taken** | Swaps a buffer | One frame old |

Only the last was built. Three buffers go round, and the game only ever *tries* the lock on the middle one.
Merging 40,000 made-up far bodies with 240 near ones took the worker 1.4 ms (the median of 200, on a busy machine). That leaves out
the time to interpolate them, and the library has not been in a real crowd of more than 400.

A test of "never blocks" that times calls would fail on a busy machine. Ours replaces `getaddrinfo` with one that never returns,
waits until the worker is inside it, and then makes calls until the queue is full.

## Panics

The server's release profile aborts at a panic, on purpose, and Cargo cannot change that for one package. `catch_unwind` then
compiles and does nothing. So the library has a profile of its own, and a build that would abort refuses to connect and says why. A
compile error would have been louder, but would break `cargo build --release` for the whole workspace.
`quayside_inject_panic` is exported so that the test panics in the very file that is released.

Writing this showed that a panic on the Rust client's thread left `Client::next` waiting for ever. It now ends.

## Events with no pointers

An event is 512 bytes, with its text inside it. That wastes a few kilobytes a second, and in return nothing has to be freed or can
dangle, and C# needs no marshalling and so no allocation.

## The image

A static program would need a second full build, and musl's allocator or a static glibc's name lookup. The image instead holds
the same program as the archive, with the four libraries that `ldd` lists.

## Firefox

Playwright's own Firefox is a patched download. The system's can be driven over WebDriver BiDi, but from 1.65 Playwright starts every
context with `emulation.setMediaFeaturesOverride`, which Firefox 153 ESR does not know. So it is held at 1.64.

Only the test of two players runs in both browsers. The tests of home lines steer Chromium by its own options. The console's six tests
were tried in Firefox three times on a busy machine, and are not kept there. One always fails, because Playwright's screenshot adds a
style sheet that the page's content security policy forbids. Another failed once, and which one was not recorded.
