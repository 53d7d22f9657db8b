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
that the machine's noise let us see. Neither was committed. Stepping a huge crowd as
cache-sized pieces should work, and was not tried.
