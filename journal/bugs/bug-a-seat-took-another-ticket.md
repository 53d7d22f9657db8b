# A seat took another ticket (V1, V2, V4)

**Found by** an independent test.

**How it showed.**

- V1. A fan let a seat lapse while its join was pending, and repeated the hello with a forged ticket. It was welcomed, and her next question ended the gate.
- V2. A performer's resume, `Bye` and a fan's hello came in one packet. She sat as the performer, and was judged by the fan's ticket, past her own's expiry and its key's.
- V4. A renewed ticket that ended sooner was ignored, with its `may_find`.
- By reading: a banned player could keep a connection by resending inputs. `Bye`, or hellos that were withdrawn before their check, did the same.

**Cause.** Pending work knew its seat only by numbers that the client picks. A renewal was judged by its expiry. An ended seat's age began again at almost any message.

**Fix.** [The gate numbers each reservation, and the last ticket holds](../a-seat-and-its-ticket.md). A client now also shows a performer's ticket that replaces a fan's.
An ended seat's age begins again only while the log has answered none of its inputs, and only a seat with a checked ticket keeps a connection open.
A second independent test kept one by showing the banned ticket every 2 s, in a resume or on a new seat. So a connection now ends 60 s after a ban was told on it, unless another player uses it.

**Tests.** All of `gate`'s `tests::seats`. With seats matched by attempt again, the tests of V1 and V2 fail, and so does the seeded one.
On real processes all 216 of V1's forged tickets are refused. V2's packet is no longer welcomed at all, and a plain resume after it ends with the performer's ticket.

**Cost.** A session that has ended has about 40 s from its first answer to ask for the rest. After that it must reconnect to ask.
