# Bug L2: a held-up unban undid a ban that was confirmed after it

**Who found it.** An independent test of what the libraries and the kernel really do.

**How it showed.** A director stood still. An unban reached its machine, and another director then confirmed a ban. If more bytes followed on the unban's connection, or it was pipelined behind another request, it acted when the director woke.

**Cause.** A request was dated by the kernel's stamp of its first byte. But Linux joins the segments that wait in a socket, and keeps the last stamp. And a request that had been read with the one before was dated when it was parsed.

**Fix.** Bytes are dated by the last moment at which their socket was seen to be empty, which cannot be too late. The server looks every 50 ms while it waits, also at its listener.
A request for which nothing was read has the date of the read that brought it. The kernel's stamp is still used for a TLS handshake, to which nothing can be joined before our reply.

**Not chosen.** One request to a connection. It is simpler and complete, but costs a handshake for each call, file and poll.

**Test.** `a_request_that_lay_here_in_a_pause_is_not_dated_by_what_came_after_it`, on new and on kept connections.

**Cost.** An idle connection wakes the server 20 times a second, and there are at most 704. A call that comes on a kept connection during a pause counts from the pause's start, so it may get a needless 409.

**Left.** If a pipelined request's first part is read with the request before, and its rest comes later, it is dated by the rest. The HTTP library does not tell what it has buffered.
