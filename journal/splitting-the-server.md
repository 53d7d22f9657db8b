# Splitting the server

## The problem

`crates/server` had grown to 42,000 lines. Its first line said that it held "nothing that decides", yet it held `change`, `repair`, `restore` and `prune`.
A script that listed each top-level module's imports showed that even the lowest reached the highest: `files` imported `monitor`, which imported `operator` and `repair`, which imported `change`, which imported `files`.
So no module could be read, or compiled, without all the others. In `log`, `consensus` imported the control group.

## What made the circles

Hardly any was a circle of logic. Most were one small item that lived beside its first user.

| Item | Was in | So this imported that | Now in |
|---|---|---|---|
| `Home`, `FIRST_START` | `launcher` | `config`, `archive`, `generation`, `log` | `host::home`, `host::launch` |
| `StorePlace`, `Sharing`, `Broadcast` | `archive` | `config` | `host::config` |
| `time_sync`, `DiskTimer`, `Space` | `monitor` | `files`, `archive` | `host` |
| The gates' certificate, and the operator's tokens | `gate`, `monitor` | `keys` | `host::keys` |
| `stand_while_halted`, `adopt`, `unused` | `change` | `shell`, `bundles`, `repair` | `host::home`, `host::files` |
| `Launch`, `wall_time` | `shell`, `recorder` | `membership`, `archive`, `generation` | `host` |
| A call's `Record` | `api` | `feed` | `store::feed` |
| `Whereabouts`, `catch_up` | `repair` | `monitor`, `operator` | `server::whereabouts` |
| The monitors' client, and their routes | `monitor` | `api`, `operator`, and back | `server::ask`, `server::routes` |

One call had to be turned round. `Upgrade::run` asked `change` whether a draft was unfinished. Now its caller hands it that check, which runs at the same point, under the same lock.

## The result

| Crate | Lines, with tests | Depends on |
|---|---|---|
| `operations` | 5,000 | `server`, `store`, `host` |
| `server` | 8,500 | `store`, `host` |
| `store` | 21,200 | `host` |
| `host` | 7,500 | None of these |
| `log` | 21,300 | `consensus` |
| `consensus` | 6,600 | Only `cluster` and the crates below it |

No old path is re-exported. `no_top_level_modules_of_the_shells_import_in_a_circle` keeps circles out of `host`, `server` and `operations`, and Cargo keeps them from between the crates.
The cost is that about 120 items which were private to the crate are now public, and that the target of a log line names the new crate. The default filter, `quayside=info`, covers them all. Build times were not compared.

`consensus` has its own five settings and five kinds of disk job. The log turns those into its own jobs, and gives it the check of an entry, so to consensus an entry is only bytes.
The model of a group went with it. The two models of marks stay in `log`, with the code that they run.

## What was not done

- **`store` still has one circle,** between `archive` and `generation`. An archive prunes, and checks a generation's derivation, and both of those read history. Moving them down would take the first format's reader along, and that reads stopped logs. That reader has to be divided first.
- **`operator` stays in `server`.** A monitor's `/drain` uses it, when its caller sends the token itself.
- **The two HTTP clients stay.** What is written by hand of HTTP is about 15 lines in each, around `httparse`. The rest is what a library would not replace: one must tell whether a request has left, and check the peer's certificate against the keys' editions before it does; the other must be stopped from another thread. Both are blocking, so `hyper` would add a runtime. This was judged by reading, and not tried.
- **Most repeated lines stay.** A search for runs of six equal lines found, outside tests, mostly lists of fields and signatures, and the C library's mirror of a Rust type.
