# Under its own units a cluster stored no history, and its memory was not protected (R4, U3, R6)

**Found by** independent tests.

**How it showed.** After `init --store /mnt/share`, every write was "Read-only file system". And systemd gave `MemoryLow` no effect.

**Cause.** `ProtectSystem=strict` opened only the bundle and the data. `MemoryLow` counts only as far as each slice above has it, and both had 0.

**Fix.** To list the store would have left out a broadcast, a store that `restore` names, and a folder that does not exist yet. So the unit has `ProtectSystem=full`, and the folder's own permissions decide. `init` binds a store that lies where the unit still hides or protects, as under `/home`.
The units are in a `quayside.slice` of their own, which protects as much as the largest machine needs.

**Tests.** `every_machine_may_write_to_the_store_wherever_that_is` and `the_slice_protects_as_much_memory_as_any_machine_asks_for`. No systemd has run the units.

**Cost.** The user `quayside` can write to any folder outside `/usr`, `/etc` and the homes that its permissions allow.
