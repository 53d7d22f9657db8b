# Pages for an installed program

`cargo install --git URL quayside` gave a program whose `demo` refused to start, as only `./show` built the pages.

| Option | |
|---|---|
| Commit the built pages | It needs no Node. But each change to the client or a page adds some 800 kB of minified code to the history, and every merge conflicts in it |
| Fetch them at the first start | There is nowhere to fetch them from, and a show's machines may have no way out |
| **The build script runs npm, in a copy, if no pages are built** | Chosen. Without Node the program still builds, says what it lacks, and prints no address to play at |

With no package named, Cargo installs only from a repository that has a single package with programs. Ours has four: the program, the simulator's `hunt`, the fuzz targets, which cargo-fuzz needs to be
programs, and the comparison with Rapier. Its error suggests the first by name, which was `against-rapier`. That package was renamed, so that the suggestion is the right command.

In a release, 73 of 310 links led nowhere. A fixed list of folders would go stale with the next link, so `tools/linked_files.py` follows the links, and `tools/test-release` checks the packed result with
other code. That check at once found two more, in the C and Unity packages.
