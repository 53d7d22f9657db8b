# A stranger could fill a gate's log

**Found by** an independent test.

**How it showed.** A peer with no ticket repeated a QUIC packet whose reserved bits were set. The gate wrote 187 bytes for each, 17.8 MB in 5 s, to the disk that its machine's replicas use.

**Cause.** The log let every library's warnings through, and `quinn_proto` warns of each such packet.

**Fix.** The libraries that read strangers' bytes are silent unless `RUST_LOG` asks for them. The gate's own lines about strangers were already counted and not repeated.

**Test.** `a_strangers_packet_writes_no_line`.

**Cost.** A fault inside those libraries shows only with `RUST_LOG`.

**Left.** A part's log file has no bound of its own.
