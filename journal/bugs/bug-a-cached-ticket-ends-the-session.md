# A ticket that a cache gave back ended the session

**Found by** an independent test of the clients.

**How it showed.** The login service was away for 25 s, and its cache served the last admission, which had expired. About 3 s after the first refusal the session ended for good as `BadTicket`, in TypeScript and in C#.
The manual gives the service five minutes, and counts only new tickets.

**Cause.** Every reply of the service ended the wait, and every refusal was counted, whatever the ticket.

**Fix.** Both SDKs remember when the present ticket was first refused, until another replaces it. It counts once, and its five minutes run from then.
It is still tried again after each reply, at intervals that double up to 16 s. Not to try it would have been simpler, but a ticket can become good: its key may be added a moment later.

**Tests.** `a_refused_ticket_that_is_given_back_is_tried_ever_less_often_for_five_minutes`, and "a cache that gives a refused ticket back does not end the session". Both failed without the fix.
"A ticket that is refused at a reconnect is replaced…" had pinned the bug: its three "new" tickets were all the same. They now differ, and its assertions stand.

**Cost.** Such a client makes about 23 handshakes in its five minutes, not four. A first join with such a ticket fails after its 10 s, not sooner.
