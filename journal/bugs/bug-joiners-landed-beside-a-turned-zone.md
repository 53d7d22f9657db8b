# Joiners landed beside a turned zone

**Who found it.** An independent test of imported venues, on real processes.

**How it showed.** A stage was turned by 45 degrees. All eight performers with a ticket for it landed on the ground beside it, and could not climb up. Half of those whom a steward moved to a turned zone landed outside it.

**Cause.** A zone's outline held for its rules and its events, but joiners were dealt over its whole bounding rectangle. The stage was under three quarters of that, so its top was taken for a tower's.

**Fix.** Places are dealt inside the outline, a body's radius from its edge: at first they were not, and one player in 24 ended just outside. The share that is raised is judged there. A move in a log of the seventh rules or earlier still gives the place that it gave.

**Test.** `joiners_land_inside_a_turned_zone_and_on_top_of_it_if_that_is_a_stage`.

**Cost.** A thin diagonal zone takes more tries for each place, from the same budget.
