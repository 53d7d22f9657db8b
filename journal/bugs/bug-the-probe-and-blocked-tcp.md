# The probe passed with TCP blocked at every gate

**Who found it.** An independent test of the clients and connectors, as a lead.

**How it showed.** With only UDP forwarded to a gate, `probe` exited 0, though no player who needs a WebSocket could connect.

**Cause.** The client tries a WebSocket only if WebTransport is slow to open.

**Fix.** A gate that has served the probe over UDP must also take a TCP connection. A proxy that takes connections and forwards nothing is not noticed.

**Test.** `the_probe_fails_a_gate_to_which_only_udp_is_forwarded`.

**Cost.** One TCP connection to each gate in each round. A venue that forwards only UDP on purpose now fails the probe.
