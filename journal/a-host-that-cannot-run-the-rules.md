# A host that cannot run the rules

Under systemd's `MemoryDenyWriteExecute=yes`, wasmtime cannot map the code that it has compiled. We dropped that error, on the belief that only a damaged log has a module that does not compile.
So every machine stepped without the module, and all agreed: 288 of 690 final ticks differed from the replay, and `status` exited 0. With one such machine, finality stopped on an alarm that named no cause.

## What was dropped

| Failure | Was | Is |
|---|---|---|
| Compiling, or mapping the code | No rules for bodies, and a trap of `show` | A `HostFault` |
| Any error of a call, such as an overflow of the machine's stack | A trap of the module | A trap only if it is one of the four that instructions can cause |
| Making the engine or an instance | A panic | A `HostFault` |
| A stage that names a module which the state lacks | No rules | A panic. No way to reach it is known |
| The same failures while a module is tried | "It is malformed" | "It could not be tried", with 503 or exit code 1 |
| No thread to compile on | Whoever needs the module compiles it | The same |
| A module that cannot be sealed | No rules, on every machine alike | The same, as no machine has a part in that |

A failure was also remembered for the life of the process. It no longer is.

## What a part does then

| Option | |
|---|---|
| End the process | One line. But a director serves the API and an archive keeps checkpoints, and `status` could say only that they are down |
| Fall back to an interpreter | It would keep such a host in the show, at a speed that we have not measured, and would not help when memory is short |
| **Stay, report nothing, and say why** | Chosen. A sim node drops its lanes and says that it is draining, so the director's usual way moves its lots. A director gives up the lead. Each tries again until the module runs, or no tick needs it |

`follow` now works on a copy of the show's state, so a director or node that fails has changed nothing.

## Modules that load and cannot work

A module built with `--exportStart` has its set-up in an export that nobody calls, so its constants were 0. One from clang has its stack above its constants, so its first use of that trapped, which the trial never reached.
Both are refused when a module is loaded, and not when it is sealed, as a module that a log already has must run as it did.

The name of a set-up function is its author's choice, so we go by what it does: it takes no arguments, writes something, and is not called by `body` or `show`. An exported helper that the compiler has inlined looks the same, and is refused too.
The stack is the global named `__stack_pointer`. In a module without names it is a global from which a function subtracts a multiple of 16. A stack that some other compiler keeps in another way is not found.
