# What the importer reads, and what the page is given

**The problem.** Scenes from real editors and converters went wrong in silence. `Zone_Stage` admitted everyone. Instanced pillars were solid and invisible. One KTX2 texture cost the whole scenery.
`B%C3%BChne.bin` was not found. And a file of 158 kB with 7.7 million instanced triangles took 17.7 GiB without a word.

## The scenery is written anew

The page used to get the user's own file, so two programs read it, each by its own rules. Looking for other places where they differed gave a list: a solid node called `Zone` was hidden,
`zone.pit` was drawn, a damaged piece of decor lost everything, and a `.gltf` with a `.bin` had no scenery at all.

| Option | |
|---|---|
| Teach the page each extension | Three WebAssembly decoders for every visitor, and the two readers would still differ |
| Strip from the file what is known to fail | The next unknown thing fails again |
| **Write a new file from what the importer has read** | One reader. What it cannot copy, it names |

The cost is size: compressed and quantised meshes are served as plain floats. Normals, animations and all textures but the base colour are dropped, which the page never used.
KTX2 is not decoded, so such a mesh has its plain colour, and a problem says so. Scenery is public, so no file outside the scene's folder goes into it.

Draco and meshopt are unpacked by `draco-core` and `meshoptimizer-rs`. Scenes that were packed by gltfpack and by Google's Draco encoder gave the right floor where that was tried, and Khronos' validator found no error or warning in seven sceneries.
Compression is not free: the amphitheatre has 2,828 slabs and 9 problems plain, 3,257 and 28 through meshopt at 16 bits, and 3,660 and 164 through Draco's defaults.

## Zones

Putting every name in lower case would have broken tickets for a zone called `VIP`. So only `stage` and `pit`, which the product looks for, are recognised in any spelling.
Where the meaning is in doubt, as with `zone_main_stage` or a property `admit`, nothing is guessed and a problem names it.

A second trial, with 26 other scenes of zones, found four that still lost `admits` with no word: it was on the material, in a list within the extras, on a `decor` group, or on a zone above.
The first two are now read. Inheriting would mend the others, but would close a pit that is a stage's child only so that they move together. So a problem names the zone instead.
Its test found one more: a zone under a nameless node under another zone was taken for a converter's part of that one, and vanished.

## A hall from Blender

We scripted a hall in Blender 3.4, with a doorway cut by a modifier, stairs from an array, a balcony, a mirrored box, instanced collections, a texture and two zones.
As a `.glb`, an embedded `.gltf` and one with separate files, it gave the right floor at ten places, and both zones' rules.
With the exporter's defaults it lost the doorway, the stairs and one zone's rules. The file then holds no trace of them, so the manual names the options.

Of the 66 scenes in `tests/roundtrip` of Khronos' glTF-Blender-IO, 60 baked. Six were refused with a reason: no triangles, no floor, too small, or too many triangles.

## Memory

Triangles are counted, instances included, before any is placed. The limit was 8 million, and a mesh past it was left out, which could open a wall. It is now 2 million, and the scene is refused.
The ground plan's cells and borders have fixed caps too. On a development build and a busy computer:

| Scene, of balls with 960 triangles | CPU seconds | MiB | |
|---|---|---|---|
| 8,000 | 0.08 | 13 | Refused, with the node's name |
| 2,000 in rows | 56 | 1,589 | Baked |
| 2,000 in a heap | 34 | 2,057 | Baked. It took 2,172 MiB before each cell's list of surfaces was trimmed |
| 2,000 that are 8 m across | 73 | 1,776 | Refused only at the end, as its terrain is over 4 MiB |

The last is not a quick refusal: the number of slabs is known only once cells have been joined. It shows its progress, and the heaviest node, from the first second. The amphitheatre takes 0.55 s and 24 MiB.
