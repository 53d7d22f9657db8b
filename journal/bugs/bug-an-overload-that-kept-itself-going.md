# An overload that kept itself going

**How it showed.** Three simulated shows, on three builds, kept their doors shut for 20 s after every fault had ended: seed 41 of the storms in zones, seed 644 of the thousand, and mixed seed 2011217. Any change deals the seeds anew, so each went away with the next.

**The cause,** read from the first one's story. In overload a lane asks for no preview, so with slow seals it starts its pass 30 ms into the tick. On a node that owns two lots the second pass then begins in the next tick, and counts as a missed frame.
Missed frames keep an overload going. The node's passes were short, so nothing took its lots for heavy.

**The fix.** In overload the wait ends sooner, by the time that the node's frame takes. The third seed failed without that and passes with it. The other two could not be played again, so it is not shown that they had this cause alone.
