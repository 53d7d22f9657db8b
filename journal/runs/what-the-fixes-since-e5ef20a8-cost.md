# What the fixes from e5ef20a8 to 0c357aa0 cost

Three runs of each build, in turn, with the scenarios' own seeds, on an otherwise idle virtual machine of 32 AMD EPYC cores that also ran the bots.

    quayside rehearse NAME.toml OPTIONS --out DIR

| Scenario | Build | Verdict | Late ticks | Worst finality, ms | Mean age of provisional state, ms | Server cores |
|---|---|---|---|---|---|---|
| `club --nodes 8` | Before | fail, fail, pass | 0, 0, 0 | 319, 314, 320 | 21.3, 20.7, 21.5 | 2.37, 2.33, 2.42 |
| | After | fail, pass, pass | 1, 0, 0 | 406, 314, 314 | 24.8, 20.9, 20.7 | 2.75, 2.34, 2.30 |
| `noisy-neighbours --nodes 12 --gates 6` | Before | pass, pass, pass | 0, 0, 1 | 368, 369, 370 | 26.5, 28.1, 27.3 | 4.14, 4.58, 4.32 |
| | After | pass, pass, pass | 0, 0, 0 | 368, 377, 368 | 27.6, 29.2, 27.3 | 4.05, 4.49, 4.01 |
| `ten-thousand --nodes 16` | Before | pass, pass, pass | 0, 0, 0 | 323, 319, 320 | 32.9, 30.3, 31.1 | 9.08, 8.53, 8.54 |
| | After | pass, pass, pass | 0, 0, 0 | 322, 353, 324 | 31.5, 30.5, 32.9 | 8.77, 8.59, 9.06 |

No cost stands out from the spread. [`chaos.toml`](../bugs/bug-islands-in-a-thick-crowd.md#on-quiet-cores) shows one, of 2.5 ms.

- The earlier build failed `club` twice for overlap along cuts: 5.22 cm against 5.14, and 5.07 against 5.04. The later one lays fewer cuts through that crowd, which does not show that the overlap is mended.
- The later build's failure had a late tick at 21 s, and missed four guards, of which at least two were worst then. The host took 2.1% of that run's time, and at most 0.65% of any other's. That is the likely cause, and it is not proved.
