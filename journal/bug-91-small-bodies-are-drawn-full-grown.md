# Bug 91: a small body is drawn larger than its solid

**Open.** `a_view_tells_a_speck_from_a_grown_body`, in `quayside-wire`, is expected to fail.

**How it shows.** A newcomer is drawn full grown while it is still small, so it seems to stand inside its neighbours. In a deep crush that can last over a minute. Since [bug 75](bug-75-building-on-a-pit.md) it also happens to
whoever is eased out of a block or zone, or crushed.

**Cause.** A view has no size.

**What was weighed.** None of these was built.
- All eight bits of `pose` are in use. An unused combination, such as surfing but not airborne, could say that the emote's bits hold a size. That changes how a view follows from exact state, so it needs a new version of the protocol,
  and a small body could show no emote.
- Keeping the size in the emote's bits of the body itself leaves the formula alone, but every present client would show it as an emote that nobody sent.
- A section of its own, for clients that ask, breaks nobody, and is the fix to make. The cluster's `Record` has no bits left for it, and the whole crowd's code needs it too.
