# Bug 206: a fan who waited at the door was ended with `BadTicket`, though every new ticket was good

**How it showed.** Found by a check of the clients, on real processes. A TypeScript client waited at closed doors while four tickets expired, and then gave up for good.

**Cause.** It gives up after three new tickets have been refused in a row, and only a seat ended the row. The Rust client does not wait at the door.

**Fix.** Being turned away ends the row too.

**Test.** "a fan at a full door outlasts any number of tickets, if each new one is good", which fails without the fix.

**Cost.** None.

**Review.** On real processes, all four fans waited for 90 s on tickets of 12 s, and got in. The test was seen to fail without the fix. Nothing was found.
