# The demo ran its set list again after an operator's own

**Who found it.** A review of the demo.

**How it showed.** An operator ran a list of one item. When it had ended, the record of calls showed the demo's rules loaded and its eight songs run again, in the operator's name.

**Cause.** The demo began again whenever no list ran and the record held no stop. It took a record that could not be had, or had forgotten the stop, for one without any. It loaded its games each time, over whatever rules were there.

**Fix.** It remembers a stop, or another's list, for good, and does nothing while the record cannot be had. It loads its games once.
A paused list was already left alone. The demo never starts again on a folder, as it makes a new one each time.

**Test.** Both tests of `demo::encore` failed with the old rule. On real processes the list stayed away after an operator's own, and without one it began again, with no second load of the rules.

**Cost.** A list is known by its titles, so one with the demo's own eight counts as the demo's.
