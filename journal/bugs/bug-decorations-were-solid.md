# The importer made "decoration" solid, and drew "colliders"

**Found by** an independent test of af424dcd (TK6).

**How it showed.** Nodes named `decoration` or `DecorSmoke` were baked solid, and `colliders` was drawn, with no problem printed. The manual names them as `decor...` and `collider...`. A world's terrain cannot change, so an unnoticed solid costs a new world.

**Cause.** All three labels shared one rule, that no letter may follow the word. `zone` needs it, as the rest is the zone's name. The other two do not.

**Fix.** They are plain prefixes, as the manual says.

**Cost.** A scene that relied on `DecorativeColumn` being solid imports differently, and needs another name or a `collider`. Venues that are already baked do not change.

**Test.** `any_name_that_begins_with_decor_or_collider_is_that`.
