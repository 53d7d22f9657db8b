# Where joiners land

The control group must name each joiner's place without knowing where anyone is, and an empty area must take 5.6
bodies a square metre, which is 63% of the ground under bodies of the mean radius. Random places that avoid each
other jam at 55%, and avoiding anyone needs the crowd. So each area has a hexagonal lattice and a cursor.

Dealt row by row, a half-empty area would have everyone along one edge. The order is therefore Sobol's sequence over
the lattice padded to powers of two, which visits every place once, is even at any count and for any shape of area,
and needs no table. Places in the padding or in a block are skipped, which is why the state is a cursor and not a
count. No other order was built.

After a full lap the lattice is dealt again, shifted. The first version folded places that were shifted past the far
side back in, and a test found two of them within 5 cm; now they are skipped. The same tests showed that an area of
5 by 4 m, less a body's radius all round, cannot give the broadest bodies their 0.42 m at that density. They overlap
a little, and are eased apart.
