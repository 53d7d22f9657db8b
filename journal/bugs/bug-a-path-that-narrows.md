# A path that narrowed in mid-session lost final ticks (partly open)

**Who found it.** An independent test of players' lines.

**How it showed.** A path's MTU fell under about 650 bytes after the handshake, and some final ticks never came.
In the gate's test rig, with 3,000 bodies, 16 performers and a player who asks for what they lack, none of 300 ticks was lost at 576 bytes, 198 at 500, and all at 400.

**Cause.** A gate packs a frame into as few datagrams as it can, and a tick that is asked for again rides in the next frame, which makes that longer still. QUIC takes a path of 1,200 bytes for granted, so nothing measured it.
If no frame passes, a client leaves by itself. If some do, the connection lived on.

**Fix.** The gate's transport sees which packets are acknowledged. It ends a connection after 16 runs of losses in which every lost packet was longer than all that arrived, as RFC 9000 allows. The client dials again, no handshake of QUIC's passes, and it takes a WebSocket.
That needs nothing new of any client.

| Not chosen | Why |
|---|---|
| Cut frames to the path | Cues, the venue's parts and a hello with a long ticket would have to be cut too |
| The client leaves when ticks that it has asked for do not come | A download looks the same, and released clients would not do it |

**Tests.** `a_path_that_narrows_is_given_up_within_three_seconds` and `a_path_that_loses_packets_of_every_length_is_kept`, in the transport. The gate's rig has no transport, so `a_path_of_500_bytes_that_is_left_after_three_seconds_loses_no_final_tick` narrows the path for those 3 s. It allows no time for the redial.
On real processes, through a proxy that dropped datagrams over 340, 370 and 400 bytes, a Rust client went over to a WebSocket and lost no tick. So it did before, as that crowd's frames were all alike: the loss itself has been seen only in the rig.

**Cost.** One comparison for each packet that is acknowledged. By arithmetic a line that loses half of its packets is hung up on wrongly once in some hours, and one that loses three in ten once a year.

**Still open.** A connection that stays with quinn has no such check, so `a_path_that_narrows_to_500_bytes_loses_no_final_tick` is still expected to fail. Ticks that are sent again into a narrow path use up the player's allowance at that gate: after 6 s of that, 81 were lost in the rig.
