# `venue import` wrote over the scene

**Who found it.** A trial of arguments as people mistype them.

**How it showed.** `venue import hall.glb --out hall.glb` exited 0, and the scene was gone. The venue holds only its scenery, with no names, colliders or zones' meshes.

**Cause.** `--out` was written with no look at what was there.

**Fix.** Before baking, an `--out` that holds glTF, JSON or anything but text is refused. Comparing the two paths would have missed the scene's buffers and textures, and another scene.

**Test.** `an_import_replaces_a_venue_but_no_scene_or_buffer`.
