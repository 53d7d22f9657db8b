# SC2: an honest client passed its allowance of messages

**Who found it.** An independent test of the client libraries.

**How it showed.** A performer 245 ms away acted 58 times a second, and streamed. Once their gate asked for hedging, it dropped over half of their samples, and said `SlowDown`.

**Cause.** From so far each input is sent twice. Each packet also had a `Hedged`, and many a `FramesHeard`, and every one counted against the 200 messages a second.

**Fix.** Two of those ride free behind `Inputs`. They only set a field. The fix is in the gate, so it holds for released clients.

**Test.** `hedged_and_frames_heard_ride_free_with_inputs_and_only_with_those`, in the gate.

**Cost.** A hostile player can have a gate read 400 more such messages a second, in no more packets.
