# A path that narrows in mid-session loses final ticks (open)

**Who found it.** An independent test of players' lines.

**How it showed.** A path's MTU fell under about 650 bytes after the handshake, and some final ticks never came.
We confirmed it only in the gate's test rig, with 3,000 bodies, 16 performers and a player who asks for what they lack. Of 300 ticks none is lost at 576 bytes, 198 at 500, and all at 400.

**Cause.** A gate packs a frame into as few datagrams as it can, and a tick that is asked for again rides in the next frame, which makes that longer still. QUIC takes a path of 1,200 bytes for granted, so nothing measures it.
Pongs and short frames still pass, so the connection lives on.

**No fix was tried.**

| Way | What it needs |
|---|---|
| Cut frames to the path | A size for each connection, found by probes. Cues, the venue's parts and a hello with a long ticket would have to be cut too |
| Move to a WebSocket, as RFC 9000 would have such a connection end | A long probe in both clients, to tell a narrow path from a lossy one. This is the likelier fix |

**Test.** `a_path_that_narrows_to_500_bytes_loses_no_final_tick`, in the gate, is expected to fail. The same passes at 1,228.
