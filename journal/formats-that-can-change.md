# Formats that can change

## The problem

All that we store is postcard, which writes no names: a reader must know every field. Format 5 had 22 fields that format 2 lacked, and one thread-local bit made them take no bytes while an old log was read.
A bit tells two formats apart, and we needed a third. A field that was added as CONTRIBUTING.md said would have been left out for format 2 and expected in format 5, so every world of d39c311a would have become
unreadable, by `upgrade` too. No test would have failed, as none held a byte of format 5. We knew this from reading, and because it had happened before, to format 4.

Three more things were wrong:

- Stored types are shared with messages, `wire` and `world`, and nothing marked them. Tracing later found 123, among them `Query` and `Search`, which nobody would have guessed.
- A type in history could not change at all. So openings were written without the places of a set list's cues.
- A file of an unknown format was taken for rot, as no checksum covered the mark. `restore` passes over rot. When we tried d39c311a on a store that had just been upgraded it did refuse, at the new opening; a newer segment gets no such care.

## Options

| | To add a field deep in `TickEvents` | On the tick's path | Verdict |
|---|---|---|---|
| A number in place of the bit: `added::since::<6>` | One attribute | A thread-local read for each such field | It cannot remove a field or change a type, and players' ids are to become strings. Not built |
| Frozen Rust copies of the types, with conversions, as for format 1 | A copy and a conversion for the type and for each one around it | Nothing | Format 1 takes 436 lines so, and reads only the beginnings of its records. A frozen type can also name a live one by mistake. Not built |
| An encoding with names or tags (CBOR, protobuf) | One attribute | Every entry is larger and slower | Formats 2 and 5 would still need one of the others. Not built |
| **Frozen types as data, and old records read by name** | One attribute, and one command | One byte for each entry | Chosen |

The last is how Avro reads old data. A tracer asks each record's `Deserialize` what it wants, again and again until it has met every variant, and writes that down: `shapes/5.txt` has 630 lines.
An old record is decoded by its file into a tree, a short list of changes edits the tree, and serde fills today's type from it. Today's format is still read straight by postcard.

The tree, and the way from it into a Rust type, are `ciborium`'s. The tracer is ours. We did not try `serde-reflection`: as we know it, each enum must be named to it, and ours are private to several crates.
It would also not tell `Packed<Body>` from any other bytes.

The same files make the tests. Samples are generated from a format's shapes, so every field and variant has a value without anyone's listing them. One test reads them into today's types and looks for each value in the result.
That catches what serde lets pass: a field that is renamed and has a default reads without an error, and is empty.

## What it costs

CPU time to read one segment, in three alternating runs of the dev build on a busy computer:

| Inputs in it | Format 5, by its shapes | Format 6 | Bytes, 5 and 6 |
|---|---|---|---|
| 1,973 | 1.2, 0.8, 0.8 ms | 0.2, 0.2, 0.2 ms | 9,898 and 9,910 |
| 799,311 (a full house) | 223, 218, 217 ms | 64, 57, 54 ms | 3,630,846 and 3,631,034 |

So old history is four times as dear to read: 0.11 of a core for a full house in real time. We could skip the tree where a record's shape has not changed. We did not, as that second way would serve only until `TickEvents` gains a field.

## What surprised us

- **Old formats must be written too.** An archive may store a segment just before a stop, without the log's hearing of it. `upgrade` writes that segment again from the log, and takes other bytes for another course of history.
  In a new format all bytes are other. So the shapes also run backwards, for segments alone, and a test checks that every sample of a segment comes back as it was. The other way was to adopt what the store has and write only the rest,
  which fails if one of those segments is lost and the next is not.
- **"Store format 2" is two formats.** d39c311a wrote registers with its own types, and openings with those of e83258b. So a file that is marked 2 is read by `2.txt` if it is an opening, and otherwise by `5.txt`.
- **Wrong guess:** that format 2 therefore needed no segments of its own. Nine tests of old worlds failed, as `upgrade` ends such a world in its folder's format. The samples had passed: they show that types fit the shapes, and only
  a real world shows that the shapes fit what was written.
- **6 and 2 are one bit apart.** So it is not enough to refuse unknown marks. The format is now repeated under the checksum: if the two differ it is rot, and if they agree on a number that we lack, it is newer.
- **Shapes do not hold meaning.** Of the first changes made under this scheme, one altered no byte and was wrong all the same: a cue that follows a command to the set list now starts a tick later on any topic, and old entries
  were given that tick too, though they had been answered with the earlier one. Another gave an old move a new reason for its refusal. Reading found both. Old entries are now marked as they are converted, and do what they did.

## What "up to date" means

With nothing to convert, `upgrade` read only the stamps. It called a folder up to date whose `cluster.toml` had five replicas over logs of three, and then no replica could start. A check for that one case would have left
another part's disk, another course's, an older log under a new stamp, a lost majority and a lost checkpoint. So it now reads the folder just as for a real upgrade, and only leaves out the writing. It also loads each part's keys as the part would.
The price is that it needs every machine's folders, and the store, even to say that there is nothing to do.

## Still weak

- Format 6 may change until it is released, under one number. A world from an earlier state of it is usually refused, as a record must end where its bytes do, but nothing guarantees that.
- `Body` and `Input` are raw memory, of which the shapes know only the size. Stamps and claims are JSON, and have no shapes. Only the fixtures guard those.
- A mark that rots to exactly 1 is reported as the first format, whose files have no header.

## Tried by a review

Two more worlds were made by d39c311a, each with 1,000 bots, two shards, bans, a steward, cues and a barrier, and killed under load: one by `up`, and one by `init` on three machines.
Both opened with their bans, stewards, barriers and bodies, and replayed with no mismatch. On the first, `upgrade` was killed ever later until one got through. A second `upgrade` called each up to date.

`upgrade --anew` of the second, 20 MB, took 0.7 to 1.6 s with d39c311a and 1.3 to 3.4 s now, in six alternating runs each. That sets a release build against a dev build, on a computer with a load over 100, so it is only an upper bound.
Later, with the computer quieter, it was 0.36, 0.29, 0.3 s against 0.59, 0.6, 0.58 s.
