# Bug 200: a fan who had waited at the door of one world had every input refused in the next

**How it showed.** Found by a check of the clients, on real processes. Fans waited at the closed doors of a rehearsal, which was then replaced by a new world with the same keys and addresses. They were let in, but were 850 ticks ahead, and all 40 of their inputs were `Early`.

**Cause.** A client believed the terms with the highest version that it had ever been sent, and a new world's versions begin again.

**Fix.** In both clients, the welcome that lets a player in is believed whatever its version. If it is older than a pong of the same world, the next pong or welcome mends that.
Nothing else can outlive a world: a `Client` ends with its stay, and takes no cues at the door.

**Test.** `whoever_has_waited_at_the_door_of_another_world_believes_the_terms_of_their_welcome`, which fails without the fix. The script that showed it, which uses the TypeScript client, now has 40 of 40 accepted.

**Cost.** None.

**Review.** On real processes, the fan who had waited had 40 of 40 inputs accepted. A spectator who had waited got the right tick too, and those who were inside the old world were shown out. The Rust client and its test were only read. Nothing was found.
