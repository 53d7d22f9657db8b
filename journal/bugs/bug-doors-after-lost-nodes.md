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

**Neither guess was right.** The slow catching up was [a dead director's turn](../lots-by-time.md#catching-up). The loop had nothing to do with restoring:

1. Four of the seven lots were empty. They counted as no load, so all four went to whichever node owned least, whenever any other lot moved.
2. A new owner gave each thirty passes, so that gates would see it empty. Its one real lot then had a pass in every fifth turn, and it was strained.
3. A node that had given up its lots still had their strain when it was given another, and was quarantined for that.

Now an empty lot stays with its owner, a new owner gives it two passes, and a node that has no passes forgets its strain. These were not tried apart. Sizing by time alone hid both seeds for one build, and the next had the first again.
All five seeds pass. Tests: `the_doors_open_again_after_a_long_stall_in_which_most_sim_nodes_were_lost`, `everyone_plays_again_soon_after_a_long_stall_that_has_left_one_director` and `empty_lots_keep_their_owners_when_the_others_move`.

Seed 2019495, in which a fault once struck a part that the show did not have, passes on that logic, both plain and mixed.
