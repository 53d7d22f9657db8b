# Making the step fast

Every body is stepped about eleven times a tick, so this is the cluster's bill. Figures are ns for a
body and a whole tick, 8,000 pressing, medians on a shared machine that has no cycle counters.

| Step | ns |
|---|---|
| Sorted rows, one pair at a time (9ab3f17, replaced in 8496511) | 607 |
| A hashed grid, and eight pairs at a time | 132 |
| A finer test of who is near a wall; inputs apart from strides | 127 |
| Gather, solve and scatter as three loops over 64 pairs | 108 |
| Rounding by adding a large number, in place of saturating casts; a cheaper hash | 97 |
| No `abs` in the swept circle: it had compiled to a branch on which way a body sways | 87 |

**The grid** must cost nothing for empty ground, yet keep a row's neighbours side by side for SIMD. Rows
of cells go into a ring of two to four cells for each body, each 0.618 of a turn after the last. That
needs no bounding box. A property test holds it to exactly the pairs of the two-body test.

**Pairs** are subtracted as whole 32-byte records and then transposed, once rather than twice. With all
in one loop the force's two square roots and two divisions made a chain that the processor could not
overlap with the next batch; hence the three loops.

**Halos.** We planned to search outward from a node's own bodies. That scans three rows of cells for a
body rather than two, so by our count it loses on a compact piece. Instead the own bodies' paths are painted
on a 64 by 64 bitmap, whoever meets it is kept, and that is done once more. 1,000 among 2,500 then cost
98 µs, and 100 among 2,000 cost 19. Only this way was built.

**SIMD** is `fearless_simd`, picked at run time. An advance costs 88 with AVX-512, 98 with AVX2, 134 with
SSE2 and 270 with its scalar fallback. All four gave the pinned digest, and so did NEON under qemu.

**What did not help.** At 200,000 a body costs about 220. A third of the advance is fetching and storing bodies,
which come in order of id, at random. Copying them in tight loops of their own gained 0 to 7% there and
lost 2 to 4% at the sizes that a node has. Laying rows end to end when they fit, and acting in chunks, made no difference
that the machine's noise let us see. Neither was committed.

**A second go at huge crowds and small pieces,** keeping the bits. Bodies are now prefetched 16 slots ahead, the
grid's sort scatters one record rather than four columns, the last substep is fused with the store, and bodies act in
chunks. A piece drops the pairs that cannot reach its own bodies, does the last substep for those alone, and picks its
halo without branches. Six alternated runs on a machine under a load of 60 to 100, ns a body, median (least):

| | Before | After |
|---|---|---|
| 8,000 | 116 (97) | 108 (96) |
| 200,000 | 532 (492) | 375 (324) |
| A piece of 100 | 363 (268) | 222 (203) |

We had guessed that stepping a huge crowd as tiles of 32 m, each with its halo, would make it linear. It gained nothing
(fe49f7e, removed in a39993d): by turns in one process, 307 and 292 ns against 310 and 307 without. Dealing and
collecting the bodies are more passes through memory, and on that machine even one that only read their places took
about 20 ns a body. It might win where memory is less contended. So 200,000 still cost 2.3 to 2.8 times as much a body as
8,000, and a piece 1.5 to 2.8 times as much as 20,000, by how busy the machine is. The low figure is with the 20,000 slowed
by others' use of the cache.

**The benchmark** took two minutes to pack 200,000, as the rim had to walk in from the corners of a square. It now starts
them in the half disc, a little out of line, and takes 19 s with its 200 timed steps. That scene has 4 to 7% more contacts, not fewer.
