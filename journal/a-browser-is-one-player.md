# A browser is one player

## The problem

A body keeps its name for life, so the page took a new player's number for each name, look and tab. Trying it as a new user would showed four faults with that one cause. A ban ended with a
new look or tab. An invitation died with a new name, and its friend landed 80 to 140 m away. Back left a second body standing. And as the old body left before the new one asked to come in,
closed doors or a name of 28 Cyrillic letters left the fan outside.

## One number

It is now in `localStorage`, with the name, the look and the friends. The price is that two tabs are no longer two players. A number for each tab, with a shared note of any ban, would have kept that.
But a ban that is made after its tab has closed would never be noted.

## A new name under the same number

| Option | |
|---|---|
| Ask whether the doors are open, then leave, then join | The doors can close in between, and in a full venue somebody who waits takes the place |
| Change a body's name in place | Gates and clients keep names for good, so each would need to be told, and history would need a new event |
| Any ticket with another name gets a new body | A login service that leaves the name out of some tickets would cost players their bodies. The documents promise the same body |
| **The same, if the ticket says `restyle`** | Chosen. It is one condition on the way that a change of role already takes, which holds the place and takes the old body only when it can give a new one |

The page joins with the new ticket while the old session still plays, and loads the next page only once that has worked. So a refusal needs no way back. The ticket is `beside` its own holder, which keeps their spot.

## An invitation from somebody who has left

A ticket had one area, both to bound a landing beside a friend and for when the friend is not in. The box office gave the whole venue, and so a corner was as likely as the pit. It could have asked the
cluster whether the friend is in, but every search is logged and rationed with the stewards', and strangers would then spend that ration. `beside_anywhere` parts the two meanings.

## Asking for a name

The question does not hold up the join. Somebody who follows a link should see the show first, and a form in the way would cost them their turn at a filling door.
