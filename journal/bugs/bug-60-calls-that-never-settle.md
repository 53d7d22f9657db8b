# Bug 60: `leave` never ended, and requests got no answer

**How it showed.** A `leave` that met an expired ticket never ended, and the body stayed, in TypeScript and in Rust. In C a request after
`quayside_leave` returned `OK` and got no event. In TypeScript a subscriber that threw cost `act` its answer.

**Cause.** A refused ticket puts the session out, and joining again makes it play. The C worker stops reading commands at a leave, or at any
other end. Updates were published with no `try`.

**Fix.** The client, and not only its session, remembers that the player is leaving. The C handle refuses calls after a leave, as `Ended`. It also
keeps the open requests itself, and answers each as `Unknown` before the last event, so that holds after a panic too. A subscriber's error is
reported (`reportError`, or the console in Node), and the others are still told.

**Tests.** `client::tests::endings` in `crates/client`, `handle::tests` in `crates/c`, and `web/client/test/host.test.ts`.

**Cost.** A subscriber's error no longer ends a Node program.

**Review.** Read only, in Rust, C and TypeScript. Nothing was found.
