# A tick in two halves

## The problem

A tick's window closes at 300 ms and the tick is due at 400. In the obvious design all of the physics, and a
swap of halos, stand between the two. Early measurements (see [before-the-design.md](before-the-design.md))
showed a bare barrier over 400 processes taking more than 70 ms in a quarter of all ticks, and worse when nodes
waited for their neighbours. Every step that is kept out of those 100 ms is one that a slow machine cannot hold up.

There was a second problem. If inputs are applied first, a halo's bodies need their inputs too. Who is in a halo
is known only once the halos have come, so a lane would have to ask the log for inputs *after* the swap, or
guess ahead and prove the guess complete.

## Options

1. **Inputs, then physics.** After the seal: get inputs for the lot and its halo, step, report. The step of a lot
   of 850 with its halo is about a third of a millisecond, so the cost is not the arithmetic. It is the extra
   dependency: halo, then inputs, then step.
2. **The owner forwards its bodies' inputs with the halo.** One more network hop after the seal.
3. **Physics, then inputs.** Tick T first moves the crowd from the state of T-1, reading no input. Then each body
   takes its own inputs of T and pushes with its legs, reading no neighbour. This is a leapfrog with the kick last.

We built only the third, because it removes the problem where the others shorten it.

## What it gives

- After the seal a lane has only to act, hash and send. It waits for no neighbour.
- Halos of T-1 have a whole tick to arrive. That is time enough to ask a second node for one that is late, which
  is what makes [two separate copies of the computation](halos-and-understudies.md) enough.
- A final lane needs the inputs of its own bodies only, and knows who those are from the log.

## What it costs

An input changes its body's velocity, facing, pose and input count in its own tick, and its *place* one tick
later. That is 33 ms that a client has to predict, on top of the 15 to 300 that it predicts anyway. Neighbours
feel a shove from the tick after it is stamped. The same 33 ms comes off every correction.
