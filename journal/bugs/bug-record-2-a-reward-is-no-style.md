# Bug record-2: a reload with another reward took the player's body

**Who found it.** An independent check of a record of clients' requests.

**How it showed.** With `restyle` on every ticket, a player whose next ticket had another `show_reward` got a new body on reloading. They lost their memo, and could vote again.

**Cause.** The whole profile was compared, which had since gained the reward.

**Fix.** Only the name and the look are compared.

**Test.** `another_reward_is_no_new_style`.

**Cost.** None.
