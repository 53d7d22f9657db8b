# Any id for a player

**The problem.** A ticket's `sub` had to be a decimal number of 64 bits. Tried as a new user would, a UUID and even the JSON number 14 were told that the ticket was "not a JWT".
Google's ids have 21 digits, and Auth0's look like `auth0|abc`. Worse, `007` and `+7` were both read as 7, so two people shared a body.

**What an answer had to keep.**

- The number is in every session's key, in each gate's reports to the shards, in the C and Rust clients' types, and in stored bans. None of those should grow.
- Every fan can ask for any body's number. An e-mail address must not be readable from it.
- Some services let people choose their ids. Such a person must not be able to become someone else.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Carry the text everywhere | Up to 255 bytes in place of 8 on the tick's path. Fans would still need some other handle |
| A plain 64-bit hash | Anyone can hash a list of addresses and read the crowd. An id that matches one of 40,000 visible numbers takes 2^49 hashes: under a day at 10^10 a second |
| A 128-bit hash | It never collides, but a session's key grows from 16 bytes to 32, and `uint64_t` in the C client breaks. It still needs a key |
| The log hands out numbers from a table | Exact, and needs no key. But the table holds everyone who ever came, 45 MB for a million UUIDs, in every snapshot and checkpoint. A gate could not meter a ticket, stand by or check a ban before asking the log. A restore would give lost numbers to others |
| A keyed 64-bit hash | Every 64-bit number is already somebody's id. Whoever sees a number can register its digits as their id, and take that body |
| **A keyed hash into a range that no plain number may use** | Chosen |

The second to last was the first guess. The digits trick showed that with no table, some numeric ids must give way. So an id that spells a number in the range is hashed like any other text.

## How wide a range

| Numbers in it | Random 64-bit ids that get another number | Chance of any equal pair among 40,000 | Among a million |
|---|---|---|---|
| 10^15 | 1 in 18,000 | 8 in 10^7 | 5 in 10^4 |
| **10^17** | 1 in 184 | 8 in 10^9 | 5 in 10^6 |
| 2^63 | 1 in 2 | 9 in 10^11 | 5 in 10^8 |

It lies above 2^63, so no id from a signed column is in it, and away from 10^19 and 2^64, which people pick by hand. An id in it still joins, and is banned and found by that id. Only other players see another number,
and must follow that one. When an older world draws its key, the range shrinks to the widest gap between its players and bans, so all of those keep their numbers.

Chance is not "never", so the log keeps each body's id, and lets no other id take that body over. A ban, a spectator's seat and a followed friend go by number alone.

## Where things are

- **The key** is in one tick's events, and from there in the cluster state, checkpoints and openings. A file in `keys/` would be lost by `restore`, which has only the store. One made from the ticket key would change with each rotation, and lift every ban.
- **The id** is in the body's profile and in a call's record, which were already logged and carried over. Gates' look-ups get the profile without it.
- **A client** cannot hash, so it asks its gate for an id's number. That lets a fan test a guess, six times a second. Following by id allows that in any design.

## Cost

One SHA-256 for each ticket with such an id, beside a signature check of about 50 µs. A tick's events have one more byte, for the key that is absent. Inputs, seals and frames are untouched.

Medians of seven on a busy computer, with a development build over loopback. The differences are within the noise.

| | A small number | An id of 255 bytes |
|---|---|---|
| `Client.join` in Node | 278 ms | 274 ms |
| `numberOf` | 5 ms | 10 ms |
| `operate ban` | 32 ms | 31 ms |

## Showing an id

At first every id was printed escaped, to keep control characters from the terminal. Tried as a new user would, that banned the wrong player: `find` showed `o\'brien@example.com` and `CORP\\ada`,
which are other ids, and anyone can be banned before they come. Now only an id with something unseen in it is escaped, and it gets quotes, so that it does not pass for the id that its escapes spell.

One id in 64 of base64url begins with `-`. The command line took those for options, and `ban -h7Kq` printed the help and exited 0. They are now values. The price is that an unknown option in the id's place is taken for an id.

## Reading tickets

The JWT library read a token all at once, so any flaw was "malformed". It also refused what others write: `cty: "JWT"`, `nbf: null`, a numeric `kid`. It still signs, but a token is now read with
`base64`, `serde_json` and `ed25519-dalek`, one member at a time. A number in `sub` is taken as its digits, because two ids of 21 digits round to the same float.

A ticket of 2 kB did not fit a datagram, so its hello never arrived and the client waited for ever. Clients could refuse it themselves, but then four of them need the sentence, and a second way into renewal.
Instead they send just over the limit, and the gate refuses that as it does any other, and logs it. `Client.join` now fails in 27 ms.
