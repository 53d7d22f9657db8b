# Leads that nobody has followed

Independent tests of af424dcd, and of the first fixes to it, left these. None has been shown to repeat. A lead that is followed gets a page, or is deleted.

## By reading

- Directors compare digests only at a checkpoint, and [no operator is told if they differ](../what-a-stolen-key-can-still-do.md). So one faulty director could announce a wrong one.
- A halt for fuel may drop the sums of rewards that the rules took in their last ticks.
- `change` may skip its check for the last working gate if another kind of part is already wholly down.
- With 64 cues open, a call to go off air is refused.
- Godot may draw a small newcomer at full height.
- The C library keeps only 33 streams.
- `--keep-history 6m` means minutes, where an operator may mean months.

## Seen once or twice

- `operate revoke` with an old `tickets.pub` revived a retired key.
- A trial `restore` in the operator's folder rewrote `store`, and `repair` then shipped that file. `status` complained, and nothing was lost.
- A segment just after a switch had no double.
- A running leader aborts on reading a rotten log entry, and recovers when it is restarted.
- One client got two ticks 2.3 s late as a machine came back.
- A returning gate took about 130 s to regain its share of 48 players. The manual says about 80.

## Fixes that no independent test has tried to break

- All of the page's and the console's, and the clients': cues, stamps, the view, large venues, and C, C# and Godot. The Godot add-on has only been compiled since.
- A crowded tick (L1) and a takeover's lapse (J12) were only read.
- In the store: M4, M6, R7 to R10, TO8, the feed and the broadcast. In operations: layouts, keys, full disks and damaged ledgers, and Kubernetes.
- The fixes to those tests' own finds: BG1, BR1 to BR3, BO1 and BO2.

## Tests that a review found less strict, and that are still so

- Three tests of the gate [pass by their dice](bug-tk3-a-reload-spent-the-allowance.md), and its rig keeps an old client's fetch so that their load is unchanged.
