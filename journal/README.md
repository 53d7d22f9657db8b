# Journal

One page for each decision: the problem, the options with their numbers, what was chosen, and what failed. Pages tell what was
true when they were written. [ARCHITECTURE.md](../ARCHITECTURE.md) and [docs/](../docs) describe the system as it is.
Many pages use [old names](#old-names).

## The whole

- [Before the design](before-the-design.md): what throw-away prototypes measured of physics, barriers, transports and logs.
- [A tick in two halves](a-tick-in-two-halves.md): doing a tick's physics while its window is still open.
- [A full house](a-full-house.md): 40,000 players on a hundred machines.
- [From the seal to the gates](from-the-seal-to-the-gates.md): what leaves first, and followers that commit without their leader.
- [A full house with partners](a-full-house-with-partners.md): the same, timed at the players, and what it now costs.
- [A full house on one computer](a-full-house-on-one-computer.md): the same crowd, with cluster and bots sharing cores.
- [The bugs of e83258b](bugs.md): a page for each, and what the fixes cost.
- [The baseline](baseline.md): what Quayside is measured against.

## Physics

- [Two substeps, and ballast](two-substeps-and-ballast.md): a stable crush with few stages that read a neighbour.
- [Making the step fast](making-the-step-fast.md): from 607 to 87 ns a body.
- [Effort, giving way and jostling](effort-giving-way-and-jostling.md): one set of parameters against recorded crowds.
- [A crowd that is alive](a-crowd-that-is-alive.md): from a crystal to a pit that sways, and what real steering showed.
- [Finishing the crowd](finishing-the-crowd.md): a step in SIMD throughout, gates that no crowd drives, circle pits that hold, and 2,000 random venues.
- [Where joiners land](where-joiners-land.md): dealing out places without knowing where anyone is.
- [The shape of a venue](the-shape-of-a-venue.md): convex slabs and not a height map, telling a roof from a floor, and a terrain that travels once.
- [Easing newcomers in](easing-newcomers-in.md): why a joiner starts as a speck on the floor, and why feet kick it.

## Sharing out the world

- [Keeping islands whole, and cutting the rest](keeping-islands-whole.md): the planner.
- [What has lasted a second](what-has-lasted-a-second.md): the guard on islands, whose reading was changed after it was missed.
- [Halos and understudies](halos-and-understudies.md): what lanes send each other, and why a lot is stepped twice.
- [Rollback](rollback.md): one pass a frame, why it skips nothing, and its rim.
- [Busy, hung or dead](busy-hung-or-dead.md): one slow tick that froze the venue, and a wait that never ended.
- [A wrong result](a-wrong-result.md): why a checkpoint waits for a second lane, and a tick does not.
- [One way to recover](one-way-to-recover.md): every loss is mended from the kept checkpoint.

## The log, the archive and the clock

- [The log as its own snapshot](the-log-as-its-own-snapshot.md): repeating any answer for a minute.
- [Electing the log's leaders](electing-log-leaders.md): quick elections without random time-outs.
- [A leader that is slow but alive](a-leader-that-is-slow-but-alive.md): late words count as silence, and lanes spare the leader.
- [A leader out of touch](a-leader-out-of-touch.md): one that reaches its own group, and not the others, or not the gates.
- [Old disks](old-disks.md): a replica that may have forgotten its promises.
- [Trusting a restarted replica](trusting-a-restarted-replica.md): five faults in those first rules, and the model that checks the new ones.
- [A disk that rots](a-disk-that-rots.md): the bytes that no checksum covers.
- [A full disk](a-full-disk.md): our worst loss of data, and faults under the real storage engine.
- [Slow disks and slow names](slow-disks-and-slow-names.md): two queues that did only work that nobody wanted any more.
- [Archiving history](archiving-history.md): the layout of a segment, and carrying inputs out of the log.
- [An empty venue](an-empty-venue.md): from 51,840 files a day to 48, with no election and no hole.
- [Naming a world](naming-a-world.md): why there are lineages, claims and generations.
- [The venue's clock](the-venues-clock.md): why one wrong clock cannot move it.

## Processes

- [The inner network](the-inner-network.md): TCP on each part's own thread, and what happens after a cut.
- [Stewards and bans](stewards-and-bans.md): who checks a token, how a gate hears of a ban, and a director that was paused.
- [A lease on the ban list](a-lease-on-the-ban-list.md): how a gate that is cut off or paused knows that it may have missed a ban.
- [The headliner on one computer](the-headliner-on-one-computer.md): which threads run out first, and two void runs.
- [Pruning history, and parts that come back](pruning-and-twins.md): three things that go wrong on day two.
- [Who goes first when cores are short](who-goes-first.md): priorities on one computer.

## Gates and players

- [A gate for each machine](a-gate-for-each-machine.md): the whole crowd at every gate, and a thread for each core.
- [What a player costs](what-a-player-costs.md): packets, five tries at cheaper ones, and fewer bytes between machines.
- [The cost of a packet](the-cost-of-a-packet.md): the transports, and congestion control for frames that go stale.
- [The cost of a gate](the-cost-of-a-gate.md): waiting for memory, the longest turn, and a path that is really bad.
- [Frames that stand alone](frames-that-stand-alone.md): 96 bodies a tick in 300 kbit/s.
- [The whole crowd](the-whole-crowd.md): 40,000 more in the same 300 kbit/s, lower budgets, thin lines and spectators.
- [Finding each player's nearest](finding-the-nearest.md): exact neighbours, 2.4 million times a second.
- [Catching up under overload](catching-up-under-overload.md): provisional state gives way to final ticks.
- [Relieving a gate](relieving-a-gate.md): moving players off a slow machine.
- [Changing gate](changing-gate.md): a queue of handshakes that never got shorter, and the standby.
- [One ticket in one place](one-ticket-in-one-place.md): sessions in the log, and a fence between their input numbers.
- [When an intent ends](when-an-intent-ends.md): players who vanish, and inputs from before an outage.
- [A starved gate](a-starved-gate.md): joins that got no answer, and a loop that woke itself.
- [A slow log](a-slow-log.md): a collapse that fed itself, and how a shard now sheds what it cannot do.
- [Declaring overload](declaring-overload.md): a node says so before it misses frames, and a scenario that shows it on any computer.
- [Spells of slowness](spells-of-slowness.md): a gate that was three times slower sent a sixth of its frames.
- [Cues, performers and who is who](cues-and-who-is-who.md): a set list that the log runs, and how cues were lost, late and doubled.
- [Who pays](who-pays.md): strangers, ticket-holders and stolen keys.
- [The price of a handshake](the-price-of-a-handshake.md): a library's default that we paid for everywhere.
- [The edge of the window](the-edge-of-the-window.md): knowing an input's arrival to a fraction of a millisecond.
- [Guards that were missed for a reason](guards-missed-for-a-reason.md): a newcomer's first inputs, inputs that missed the seal, and final ticks that waited for a frame.
- [Near and far players](near-and-far-players.md): when a client stamps ahead.
- [Players at home](players-at-home.md): downloads, outages and firewalls, and two sessions that must say the same.

## Pages

- [A client for game engines](a-client-for-game-engines.md): a C library that never waits or aborts, and the release.
- [The page and the demo](the-page-and-the-demo.md): a browser joins without a certificate warning.
- [Drawing everyone, and playing in time](drawing-everyone.md): one person on two clocks, 40,000 in a few milliseconds, and music.
- [Drawing one's own body](drawing-ones-own-body.md): predicting the legs alone.
- [Looking in from outside](looking-in-from-outside.md): a console that shows every body and steps none.

## Checking

- [Hunting with the simulator](hunting-with-the-simulator.md): what it found, and what planted bugs showed that it missed.
- [An attack on our own mending](an-attack-on-our-own-mending.md): what someone who had not written it found in the new code for stores, sessions and limits.
- [Partners](partners.md): a second gate for each player; a last-chance copy against sending twice, and four partners against one.
- [Every final tick](every-final-tick.md): a player asks for the ticks that they lack; newcomers; and why the standby stays.
- [An attack on missed ticks and budgets](an-attack-on-missed-ticks.md): a window that had grown, a lost answer that cost a gate, and what asking for old ticks cost.
- [An attack on partners](an-attack-on-partners.md): the stalls, cuts, moves and restarts that still cost final ticks.
- [An attack on the venue and the stewards](an-attack-on-the-venue.md): random building sites, a steward's token as a weapon, and what `restore` forgot.
- [What the audit takes off](what-the-audit-takes-off.md): a check that was changed after it was missed.
- [Checking a run](checking-a-run.md): holding 200 million inputs against a replay.
- [What the bots record](what-the-bots-record.md): sums of hashes in place of lists or samples.
- [What bots cost](what-bots-cost.md): fitting a full house's players into ten cores.

## Old names

Pages that were written before the code took the field's names use the words on the left. They have not been rewritten.

| Then | Now | | Then | Now |
|---|---|---|---|---|
| orders | tick events | | pledge, base | hard state, snapshot |
| notice | cluster state | | testimony | recovery report |
| bulletin | control update | | favourite | preferred leader |
| cast, role | assignment, a lot's assignment | | to stand | to campaign |
| chart | footprint map | | desk | `Uncommitted` |
| roster | member hash | | ledger | answer window |
| deposit | checkpoint part | | minutes | control entry |
| landmark | history checkpoint | | usher | session request |
| parcel | placement unit; in the archive, upload | | pulse, beat | heartbeat |
| entourage | approaching bodies | | bench, shun, doze | quarantine, avoid, dormant |
| keeper | timekeeper | | errand | connection action |
| weather, squall | fault profile, single fault | | to warm | to prefetch |
| troupe | a thread or process of bots | | glimpse | view sample |
