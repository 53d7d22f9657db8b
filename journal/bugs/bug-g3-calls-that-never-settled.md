# Bugs G3 and G4, and two of G6: joins that never settled, and renewals

**Who found them.** An independent test of the clients, and its leads. The last two rows were found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| TypeScript's `join` hung in an outage, and came in when the venue was back | It gave up only if no connection had ever opened | It gives up after 10 s unless it has a place in the queue, as Rust does |
| With a refused ticket and a login service that gave no other, `join`, `leave` and cues hung | Nothing bounded the wait for a ticket | It ends as `BadTicket` after 10 s for a join or a leave, and otherwise after five minutes, when neither a body nor a place is kept. TypeScript's error has that of `renew` as its `cause` |
| After four ordinary renewals, a new certificate kept a player out for 16 to 32 s | Every asking counted as a failed try | A reply starts the count anew unless a gate was missed meanwhile, and so does the loss of the player's own gate |
| C ended if its first ticket had expired, though the game renews | Rust took `renew` only after the join | `join_renewing` and `queue_renewing` take it before the network's thread starts |
| TypeScript's `act` after `leave` said that too many inputs were open | Every failure of a player with a body was taken for that | It says `Gone`, or `Renewing` while a refused ticket is being replaced |
| Rust's `number_of` hung if the session ended first | Its askers were left out of those who are told | They are told |
| What was assigned to `client.admission` could throw from the client's timer | Only the constructor checked it | The assignment throws, and changes nothing |

**Rejected.** To reset the back-off at every good reply: all players of a dead gate would ask every second or two for as long as it is listed. To bound a leave while no gate can be reached: its inputs are still owed their answers.

**Tests.** The last nine of `web/client/test/host.test.ts`, those of `client::renewal`, and the last two of `client::tests::endings`.

**Cost.** A TypeScript `join` that a crowded door holds for over 10 s now fails. `new Client` and the queue still wait.
