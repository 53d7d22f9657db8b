# Bug 41: the importer wrote venues that could not be opened

**How it showed.** A scene with a zone that reaches the north or east wall was baked without a word, and the venue was then refused: 48 of 100 widths of hall.

**Cause.** A zone was clipped to the walls, and only then rounded to the grain of 1/1,024 m. Half the time that took it past the wall.

**Fix.** It is clipped to the last grain inside the walls. And `bake` now opens what it is about to give, so any other such flaw ends with exit code 2 and the reason, and writes nothing.

**Test.** `a_hall_whose_zone_reaches_its_walls_opens`, in `quayside-import`.

**Cost.** A zone can stop a millimetre short of a wall. An import reads its own result once.

**Review.** Read only. Nothing was found.
