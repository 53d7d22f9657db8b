# What a stolen key can still do

**Problem.** P11 says that each part may say only what it needs to. An independent review held SECURITY.md's table against that (J24, J26), and found keys that can do more.

Each open bug here has a test in `crates/log` that is expected to fail, but for the sim node's.

## Mended

A sim node, a director or an archive could move the venue's clock forward, by any amount, with one question about the time. They had that say because timekeepers that all restart may set the clock earlier than a survivor has it.
Gates never had it, and fall back or start again instead. Now that holds for every part but a replica. The test is `any_part_may_ask_the_time_but_only_a_replica_can_move_the_clock`.

It costs something only if every replica of every group restarts, with wall clocks that are behind, while other parts run on. Those then [end within seconds](bugs/bug-tc2-a-gate-keeps-a-later-clock.md), and are started again.

## Open: an archive can make the log drop ticks that are not stored

The log takes one archive's word for where history ends. `the_log_takes_no_tick_to_be_stored_on_the_word_of_one_archive_of_three` is expected to fail. None of these was built:

| | |
|---|---|
| A second archive looks whether the files are there | Idle ticks have no file. So the thief calls any ticks idle, and only the shards' logs can say otherwise |
| The control group checks that claim | It does not see inputs. It could refuse only a gap of over a minute |
| Two archives each read the log and write the same segments, and the log wants the same head from both | This works. It doubles what shards send to archives, and the uploads. With a shared store and two archives away, history would stop after 32 s, where today it goes on |
| The same, with a second mark that only cuts the log | This works, and has no such stop. But a mark that sticks fills the replicas' disks, and it must follow pruning, branches and accepted holes. It is the one to build |

A thief who has the archive's whole machine can also delete a shared store. So this matters most with a copy on each machine, which is the default.

## Open: a director can log a false checkpoint

It cannot make the log drop unstored ticks, as the cut also waits for history. But lanes that start from a false checkpoint are stuck, and it takes a `restore` to go on.

- Having the archives tell the control group themselves what they have synced does not help. They sync what a director describes, and cannot check a digest or a show's state.
- Asking for two directors' word would end a show that has one director left, which today goes on. Announcing false ticks is the same trade.

## Open: a gate acts for its players, and a sim node can stop finality

- A gate stamps and forwards inputs. Only a signature on each input would keep it from making some up: 1.2 million checks a second, and a new protocol.
- A wrong result stops finality by design, since nothing says which of two machines is right. Provisional scenes cannot be checked at all.
- A gate's key can still fill disks that cannot hold [80 s of four times the honest peak](bugs/bug-64-a-flooded-log.md). A lower quota would refuse what players are allowed to send.
