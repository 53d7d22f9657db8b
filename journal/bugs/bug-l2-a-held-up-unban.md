# Bug L2: a held-up unban undid a ban that was confirmed after it

**Who found it.** An independent test of what the libraries and the kernel really do.

**How it showed.** A director stood still. An unban reached its machine, and another director then confirmed a ban. If more bytes followed on the unban's connection, or it was pipelined behind another request, it acted when the director woke.

**Cause.** A request was dated by the kernel's stamp of its first byte. But Linux joins the segments that wait in a socket, and keeps the last stamp. And a request that had been read with the one before was dated when it was parsed.

**Fix.** Bytes are dated by the last moment at which their socket was seen to be empty, which cannot be too late. The server looks every 50 ms while it waits, also at its listener.
A request for which nothing was read has the date of the read that brought it. The kernel's stamp is still used for a TLS handshake, to which nothing can be joined before our reply.

**Not chosen.** One request to a connection. It is simpler and complete, but costs a handshake for each call, file and poll.

**Test.** `a_request_that_lay_here_in_a_pause_is_not_dated_by_what_came_after_it`, on new and on kept connections.

**Cost.** An idle connection wakes the server 20 times a second, and there are at most 704. A call that comes on a kept connection during a pause counts from the pause's start, so it may get a needless 409.

## A request that begins in the read of the one before

Such a request was still dated by its rest, if that came later. The first fix's author found that by reading. Neither the HTTP library nor the TLS library tells what it has buffered.

**Fix.** The burden of proof is turned round. The next request is taken to have begun with the read that completed this one's head, unless both buffers are seen to be empty.
Before it has a reply, hyper reads only if it holds no byte, so a read that finds nothing then shows that for HTTP. For TLS the server follows the lengths of the records.

**Not chosen.** Handing hyper a line at a time: a chunked body could then take a frame for each byte. Dating every request by the one before: a call on a connection that had lain idle would get a needless 409.

**Tests.** `a_request_whose_first_part_was_read_with_the_one_before_is_as_old_as_that_part`, and `a_request_over_tls_is_as_old_as_its_first_part_wherever_its_record_is_cut`. They also fail if hyper comes to read otherwise.

**Cost.** One more turn of the runtime for each request. A pipelined call counts from the one before it.
