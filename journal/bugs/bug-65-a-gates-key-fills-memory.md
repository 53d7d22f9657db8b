# Bug 65: a stolen gate's key made replicas hold 240 MB, and stall

**How it showed.** Frames of 8 MB, full of empty tick events, were dropped as forbidden, but only after they had been decoded.

**Cause.** Only a halo's sender was checked before decoding. And a frame's length is no bound, as a byte on the wire can be twenty in memory.

**Fix.** Every frame's kind is checked against its sender first. A gate's may hold 262,144 numbers, which are counted as they are read, and its proposal 1 KiB. A link is read for about 4,096 messages in a turn.

**Test.** `a_gates_frame_is_refused_before_it_can_take_much_memory`. Two older tests had gates send a kind that they may not, and now send one that they may.

**Cost.** A part that sends a kind that it may not now loses that connection, and not only the message.

**Review.** Read only. Every message that a gate sends was held against the bound: inputs are sent in chunks, a thread has at most 16,384 joins of about seven numbers, and a roll or a report of 80,000 players fits.
