# An unfinished switch outlived a restore, and two parts on one port passed every check (TO1, TO6)

**Found by** an independent test.

**How it showed.** TO1: a machine died in a switch, and the world was then upgraded or restored. At its start the machine put the older generation's disks, file and keys over the new ones, or stayed halted for a vote that could never end.
TO6: a gate's table was copied with its ports. `--dry-run` passed, and after the switch the two raced for them.

**Cause.** The ledger's open change named no generation. And nothing compared the addresses in a file.

**Fix.** A change has [the epoch](../a-move-names-its-generation.md) of the file that it brings. A machine whose file or folders have a later one drops it.
`change` and `keys` refuse a file that has one address twice. `Config::load` does not, as that would keep a whole machine down for one part's sake.

**Tests.** `an_unfinished_switch_is_dropped_once_a_later_generation_has_been_carried_to_its_machine` and `two_parts_on_one_port_are_refused_by_name`.

**Cost.** None.
