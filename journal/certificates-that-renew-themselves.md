# Certificates that renew themselves

## The problem

A gate with no certificate of its operator's showed a self-signed one that lasted 12 days, because a browser accepts a
certificate by its hash only if it lasts under two weeks. Only `up` and `keys` renewed it, and only when they were run.

To see it, we started `up` under libfaketime a year in the past, wrote admissions for 400 days, and then let the cluster's
wall clock jump to the present. The browsers ran on the true clock.

| A year on | d39c311a | Now |
|---|---|---|
| Chromium and Firefox, with the year-old admission | refused | WebTransport opens |
| The same, with a fresh one from the box office | refused | opens |
| The same, with only the first hash | refused | refused |
| A Node client that is inside with only the first hash, while every gate restarts | redials | redials |
| A Rust client that joins with only the first hash | joins | joins |

The last two rows were the trap. Native clients ignore a pinned certificate's dates, so they had never suffered, and any renewal would have
stranded them.

## Options

| | Why not |
|---|---|
| Each gate makes its own, and tells its players the next hash | `ticket` runs offline, and could not know any hash. A newcomer has nobody to tell them |
| The control group makes them, and logs them | Puts a private key in the log and in history. `ticket` still could not look ahead |
| `keys` makes ten years' worth at once | It still ends, and existing clusters would need their bundles copied again |
| Native clients pin the public key | Changes what `certificates` means in four SDKs, and does nothing for browsers |
| **Every certificate follows from the first** | Chosen |

Only the last was built. Certificate *n* has the key of `self-signed.pem`, dates that are 10 *n* days later, and a deterministic signature (RFC 6979, from
the `p256` crate, as ring's nonces are random). So anyone with that file works out the same bytes. Nothing is written, which matters as
systemd and Kubernetes mount keys read-only, and the folders of d39c311a work as they are.

- **Browsers** get every hash up to their ticket's expiry. A ticket is shown at each redial, so the hashes last as long as they can be of use.
- **Native clients** name their pins in ALPN, and the gate shows that certificate. SNI would have served too, but proxies route by it.
- **The date** is the control replicas' median, as for tickets. By its own clock, one gate that is days wrong would refuse every browser.

| `ticket --admission --valid-s` | Hashes | Whole command, dev build, busy computer |
|---|---|---|
| a day | 1 | 12 ms |
| 400 days | 41 | 22 ms |
| the most, 136 years | 4,972 | 1.7 s |

We expected browsers to cap the list. Both took all 4,972. At a third of a millisecond each, a gate spends about 12 ms more at its start, and as much again for each year of its cluster's age, up to nine.

## What it costs

The key never changes. That was so already for every native client, but a stolen `self-signed.pem` now also fools browsers until it is replaced.
No later release may change a byte of these certificates, so a test pins one hash. A login service that gives browsers one fixed hash still loses them
within two weeks. It must take the list from `/certificates`.

## Two faults beside it

**A real certificate was pinned.** Browsers refuse a pin of 90 days and fell back to a WebSocket, and a renewal stranded every native client. An admission now
pins only what is self-signed. Comparing issuer with subject is not enough to tell, as quick test authorities often share a name with their leaf, so the signature is checked.
`bots` has the keys folder, and accepts the present certificate or any that an authority has signed, so that it works with a private authority and also outlasts a renewal.
With 300 bots and 12 Node clients inside, the hook renewed three gates. All 12 used to be out 30 s later. Now their longest wait for a final tick is 101 ms, against 36 with no renewal.

**A second authority was ignored.** All of `authority.pem` is now trusted. New certificates are signed by the one whose key is `authority.key`, and it is an error if there is none.
The three rolling restarts of a change of authority used to stop the venue halfway. The same crowd now waits 98 ms at most, and no input is refused.

## Tried by a review

Keys that d39c311a had made 45 days earlier, by `faketime`, were started on three machines. All gates showed one valid certificate, and admissions written 44, 20 and 0 days earlier each pinned it.
The authority was then changed in three rounds of restarts, and a call was confirmed after each of the nine. An admission has 2.8 kB for a ticket of a year, and 25 kB for ten years. No browser was given such a list.
