# The doors stay shut after most sim nodes were lost

Five plain seeds of the simulator failed with "20s after everything was healed, player N is not playing again". They had been put down to a branch
that never landed. All five fail on e473556d's logic too. None loses an input or gives a wrong state. They have two causes.

| Seeds | What the story shows |
|---|---|
| 4100016, 4101296, 4102104 | [Slow catching up](bug-115-catching-up-crawls.md). After a stall of 26 s, ticks become final at about 63 a second, so the doors open 18 s or more after the last fault. The inner network has 7 to 8 ms of jitter. 4102104 has no loss at all, so jitter alone is enough |
| 4101592, 4102072 | Finality catches up, and overload never ends. Four of seven sim nodes are destroyed during the stall |

In 4101592 three nodes are left for seven lots. The director made 34 new assignments in the last 14 s, and often gave one node all seven lots. Two of the
three nodes restored a lane from its checkpoint about 50 times each meanwhile. The likely cause is a loop: a node that is restoring counts as
unfit, its lots go to another, and that one then has to restore. That is read from the story, and not proved.

A first guess was that the simulator had failed to restart the four nodes. It had not failed: `Destroy` is for good.

It is open. Sizing lots by measured time would replace the rules in `director::health` and `director::overload` that are involved, so they were
not patched. `hunt 4101592` shows it.

Seed 2019495, in which a fault once struck a part that the show did not have, passes on that logic, both plain and mixed.
