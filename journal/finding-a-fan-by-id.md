# Finding a fan by id

**The problem.** Any fan could ask a gate for the number of any id, and then follow that number across the venue. So whoever knew an e-mail address knew whether its owner was at the show, where they stood, and under what name.
It was worse for ids that are decimal numbers, such as Steam's, Discord's or a telephone's. Each was its own number, so `who` gave every neighbour's id away.
[The first design](any-id-for-a-player.md) filed both as limits, and said that following by id allows a guess "in any design". That is so only if the asker needs nobody's consent.

There are two questions: which number a fan is shown, and who may turn an id into one. Only the chosen options were built.

## Which number

| Option | Why, or why not |
|---|---|
| Hash every id where the ticket is read | One number everywhere. But stored bans, bodies, places in the queue and every old tick name players by the plain number, so each needs a migration, and old history would name them otherwise than new |
| A keyed permutation of 64 bits, at the gate | The first guess: it can be undone, so it needs no table. But every 64-bit number is then somebody's. No value is left to say "withheld", `follow([42n])` would silently mean a stranger, and a number would show whether its id is text |
| Show plain numbers to those who may find them, and to oneself | It breaks the fewest programs. But one player then has two numbers, and the one that they know of themselves is useless in an invitation |
| **Keep the cluster's numbers, and hash the plain ones on their way out** | Chosen. Nothing stored changes, nor the protocol, nor the number of any text id. All public numbers lie in one range, so a plain number is never mistaken for one |

A hash cannot be undone, so each control replica keeps an index from public numbers to the players who are inside. It follows from the state and is not stored.
The list of bans is paged by public number with no index: a page hashes and sorts up to 50,000 entries, which only a steward can ask for.

## Who may ask

| Option | Why, or why not |
|---|---|
| A lower rate of guesses | One guess is enough for somebody who knows the address |
| A flag on the ticket of the one who is sought | It must be stored with the body, says nothing of those who have not come yet, and lets in every stranger with the friend |
| The sought player accepts each request | New messages in every client, and a way to pester |
| **A claim on the asker's ticket, `may_find`** | Chosen. The login service already knows who is whose friend, and is already trusted with `beside`. The gate has the ticket, so nothing is logged |

`beside_number` had the same hole, since a service is told to copy it from a link that any fan can write. It goes by the same rule.

A refusal is the number 0. Silence would have left released clients asking for ever, and a made-up number would have been a wrong answer that nobody could notice.

## What it costs

One SHA-256 of a single block for each welcome, join, leave and name that is told, if the id is a decimal number. Inputs, seals and frames are untouched, so nothing was timed.
Programs that took `who(body).player` for their own numeric id must change, since that was the leak.

**Tests.** `a_fan_who_guesses_an_id_does_not_find_its_player_unless_their_ticket_lets_them`, `a_beside_number_that_spells_an_id_finds_its_player_only_for_one_who_may_find_them`,
and the simulator's oracle, which holds every `Person` against the public number.
