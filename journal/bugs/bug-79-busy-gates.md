# Bug 79: busy gates made inputs miss their seal

**How it showed.** With gates that ran for 3 ms in every 15, or with one slow gate of three, 1% of far players' inputs were refused though they had reached a gate in their window. The guard is 0.1%.

**Cause.** A tick was sealed 8 ms after its window closed, whatever gates had yet to read.

**The fix.** A gate that reads such an input 4 to 30 ms after its window says so to the shard's leader, which adds that much to its grace for the next 5 s, except in overload.
So the first batch may still be lost. Having each gate report that it has sent all would save that one, but costs a message in every tick from every gate to every shard, and makes every seal wait for a gate that has died.

**What failed.** The leader first went by the inputs that it had to refuse. It cannot tell why those are late, and sealed at 342 ms with no fault in the log's own tests.

**Test.** `busy_gates_bring_every_input_that_was_in_time_to_its_seal`.

**One slow gate.** With a gate that stands still for 90 ms in every 100, 0.6% were still refused. No seal can wait that long, so it is the partner's copy that must be in time, and these players should have been stamping ahead. They were not yet sure
of being far. Their first pings had waited for the handshake, and that wait was remembered as jitter for a hundred pings. By then the gate was slow, and a slow gate's pongs prove nothing. With no fault at all, such a player lost their first 2 s of inputs.

Both clients now forget the pings that waited. Of 13,000 inputs, 7 to 13 are refused in their window where 81 were, and hardly any come late, where 2,000 did. The test is `a_far_newcomer_stamps_ahead_from_their_first_input`.

**The rest.** That was 0.05 to 0.11%, as the seeds fell, and 0.13% from 255 to 265 ms away. It was put down to players who could not yet be sure of being far. A list of when each refused input had reached each gate showed two other causes, and both clients mend them.

- Most were a newcomer's first inputs. They could act, but their partner's welcome was still on its way, so they sent it no copy. A partner that has said `Ready` is now sent copies at once. It has seated the player by the time that they come, or else ignores them. That left 0.029%.
- The others had no time to spare, and their one copy was up to 4 ms late by jitter. Such a copy now goes twice, unless the player has a lower budget, which has no room for the repeated answers. That left 0.014%, of 71,000 inputs.

`one_slow_gate_costs_far_players_no_input` was expected to fail, and passes as it stood. On a line with much more jitter the second cause remains: see [bug 194](bug-194-far-inputs-while-a-gate-fails.md).

**Cost.** While any gate is that busy, ticks are final up to 30 ms later, which leaves that much less of P4's 400 ms. This has not been measured with a full house.

**Review.** Read only. Only an input that reached the gate in time can make it tardy, so a player cannot cause it by sending late. A gate that lies can add 30 ms to every seal and no more. A second review read the forgetting of the first pings, and found nothing.

**Review of the rest.** Read in both clients. `one_slow_gate_costs_far_players_no_input` has its body unchanged. The new TypeScript client played beside older ones on real processes, with today's gates and those of f0d449a0, and no input got two different answers. No gate was made slow.

**The longer grace is gone.** On shared machines it cost every tick 28 ms. Nearly all of the inputs that it saved in the test had been read in time, and were held by the gate's own batcher.
See [No seal waits for a gate](../no-seal-waits-for-a-gate.md).
