# Two substeps, and ballast

**The problem.** Every stage that reads a neighbour adds a ring to every halo, and the halos are the
traffic between nodes. The prototype had four passes, and mass splitting would add a fifth stage to
count contacts. But chests are stiff: at 6 cm ours gives 57 kN/m, and a 70 kg body among six of those is
past what one explicit step of 1/30 s can bear (about 42 kN/m).

**Options, on paper.** One explicit step: unstable in a crush, by the sum above. Mass splitting with last
tick's contact count kept in the body: no extra stage, but wrong in the tick of an impact or a join,
which is when it matters. Two substeps of 1/60 s, four times the bound, with a guard for what is left.
Only the last was built.

**The guard.** Each pair adds, beside its force, the mass that it would need not to overshoot. A body
divides its force by its own mass or by that sum, whichever is more. It comes from the same pass, so
`HALO_DEPTH` is 2 and `REACH` 2.5 m, surfers included. Momentum is not conserved where the guard acts.

**What went wrong.**

- 200 bodies on one spot left it at 5.4 m/s. No pair parted faster than 0.8, but the layers' speeds add
  up. Now a body that overlaps another by 10 cm is held to 1 m/s on each axis, and the same pile's fastest was 1.4 to 1.7.
- When 8,000 ran at one spot, overlap (p99) reached 10 cm. We blamed the ballast, which makes a deeply
  squeezed body several times as heavy, and tried two ways to cut it. Capping the contact's damping made rows spring
  apart (gaps of 15 cm for 7, and the last of five moved 0.19 m, under its band). Capping only its
  ballast failed three tests and raised the deepest overlap in a pit of 20,000 from 7.6 to 9.6 cm. Both were
  undone before they were committed. The cause was in the legs: see [effort, giving way and jostling](effort-giving-way-and-jostling.md).
- A pit that asked to shove in every tick overlapped by 28 cm. Hands carried the load, so nobody felt
  squeezed and nobody's effort faded. Now a shove counts as squeeze, fades with the speed of whom it
  chases, and needs 0.4 s before the next: 7.5 cm.
- 400 surfers who lay back at once overlapped by 8.9 cm. Lying back half as fast gave 8.2. They were
  meant to stop when squeezed, but a neighbour who gives way exerts no force however deep the feet go in.
  Stopping by ballast, which follows depth, gave 5.3.

**Walls are not springs.** A move that would end in one is slid or refused, and a substep moves a body
less than its radius. So no crush gets through 0.1 m, and there is nothing to tune.
