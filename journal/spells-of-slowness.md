# Spells of slowness

**Not solved.** The audit of ae7a669 [failed P7](../docs/audit.md): one gate went from 0.35 of a core to a whole one with no more players, and 17 of them had no fresh final state. After 1.3 s the audit's
own power cut fell on top of that. Gates had five more such spells in that run. `chaos` and `gatecrash` have failed in the same way, with a gate overloaded on a computer that was mostly idle.

What we know, from a virtual machine of 32 cores:

| We tried | And saw |
|---|---|
| A profile of nine gates through `chaos` | Spells of up to 2 s, in one or two gates at a time. The mix of functions is the usual one, the kernel's included: everything takes about three times as long |
| A loop of arithmetic beside them | Never more than 1.2 times its usual time |
| Two calm shows at once, one without huge pages, which we suspected | The wrong way round. With them the five gates had one brief spell between them in a minute; without, all five had them, and were overloaded for a third of the show |

So it looks like the memory under the virtual machine, and not like work of ours that grows. We did not prove that, and have no run on bare metal to compare. Huge pages stay.

Whatever the cause, a gate that turns three times slower is a slow machine, and P7 covers those. It took 1.2 s to call itself overloaded, and relief comes a second after that. Both should be quicker.
Meanwhile small shows on one computer get [twice as many gates](../crates/server/src/config/plan.rs), so that a gate has more to spare. That has not been shown to help: `chaos` went from two passes in five to three, and `gatecrash` from
three to one. Its bots stood still for 1 to 4 s in three runs, which they had not done before. We do not know whether that came of the gates, or of the computer, whose disk was also slow at the time.
