# Journal

One page for each decision: the problem, the options with their numbers, what was chosen, and what failed. Pages tell what was
true when they were written. [ARCHITECTURE.md](../ARCHITECTURE.md) and [docs/](../docs) describe the system as it is.
Many pages use [old names](#old-names). The work was done by language models. A *review* or an *independent check* was made by one that had not written the code.

## The whole system

- [Before the design](before-the-design.md): what throw-away prototypes measured of physics, barriers, transports and logs.
- [The baseline](baseline.md): what Quayside is measured against.
- [A tick in two halves](a-tick-in-two-halves.md): doing a tick's physics while its window is still open.
- [From the seal to the gates](from-the-seal-to-the-gates.md): what leaves first, and followers that commit without their leader.
- [No seal waits for a gate](no-seal-waits-for-a-gate.md): a fixed grace, and what else was tried against noisy neighbours.
- [Inputs at a stalled gate](inputs-at-a-stalled-gate.md): why timely inputs were refused among noisy neighbours; a leader that sealed before it read, and proving sooner that one is far.
- [A full house](a-full-house.md): 40,000 players on a hundred machines.
- [A full house with partners](a-full-house-with-partners.md): the same, timed at the players, and what it now costs.
- [A full house on one computer](a-full-house-on-one-computer.md): the same crowd, with cluster and bots sharing cores.
- [A full house on shared machines](a-full-house-on-shared-machines.md): where its late ticks wait, on machines as they come.
- [Where the time goes](where-the-time-goes.md): a full house by phase and by machine, against its limits, before the twins and after. [An earlier table](runs/where-the-time-went-at-70326fe3.md) has the threads.
- [A hundred thousand, and a festival](a-hundred-thousand.md): what we expected of them, and what broke first.
- [Towards a hundred thousand](towards-a-hundred-thousand.md): a model of any size, the cliff that retries made, and what each change gains.
- [Spreading back](spreading-back.md): players return to a zone that is back, in waves that grow only while they arrive.
- [A zone comes back](a-zone-comes-back.md): gates that catch up must not hold up the lanes.
- [Seeing trouble](seeing-trouble.md): a probe from outside, and naming the slow disk, link or machine.
- [Shutting out a key](shutting-out-a-key.md): editions of a certificate, in place of a list of revoked ones.
- [Failure zones](failure-zones.md): dealing replicas, lanes and partners so that any one zone can go.
- [The headliner on one computer](the-headliner-on-one-computer.md): which threads run out first, and two void runs.
- [Who goes first when cores are short](who-goes-first.md): priorities on one computer.
- [Threads that stand in](threads-that-stand-in.md): hosts stop one core at a time, so another core takes the turn.
- [Newcomers and late ticks](newcomers-and-late-ticks.md): why a full house's late ticks fell in its first seconds, and the price of fresh memory.
- [Why a connection stood still](why-a-connection-stood-still.md): a receive window that fitted a round trip of 1 ms.
- [Splitting the server](splitting-the-server.md): four crates in place of one whose modules imported in a circle, and consensus apart from the log.

## Physics and the crowd

- [Two substeps, and ballast](two-substeps-and-ballast.md): a stable crush with few stages that read a neighbour.
- [Making the step fast](making-the-step-fast.md): from 607 to 87 ns a body.
- [Effort, giving way and jostling](effort-giving-way-and-jostling.md): one set of parameters against recorded crowds.
- [A crowd that is alive](a-crowd-that-is-alive.md): from a crystal to a pit that sways, and what real steering showed.
- [Finishing the crowd](finishing-the-crowd.md): a step in SIMD throughout, gates that no crowd drives, circle pits that hold, and 2,000 random venues.
- [Where joiners land](where-joiners-land.md): dealing out places without knowing where anyone is.
- [Easing newcomers in](easing-newcomers-in.md): why a joiner starts as a speck on the floor, and why feet kick it.

## Venues

- [The shape of a venue](the-shape-of-a-venue.md): convex slabs and not a height map, telling a roof from a floor, and a terrain that travels once.
- [Two floors over one spot](two-floors-over-one-spot.md): undersides, one height for every body, zones on one floor, and a nearest that knows height.
- [What the importer reads, and what the page is given](what-the-importer-reads.md): glTF as editors write it.
- [Leaving a closed zone whose way out is full](leaving-a-closed-zone.md): letting those who wait at a nook walk out.
- [Fetching a venue that keeps changing](fetching-a-venue-that-changes.md): parts that are named by their contents.

## Sharing out the world

- [Keeping islands whole, and cutting the rest](keeping-islands-whole.md): the planner.
- [What has lasted a second](what-has-lasted-a-second.md): the guard on islands, whose reading was changed after it was missed.
- [Halos and understudies](halos-and-understudies.md): what lanes send each other, and why a lot is stepped twice.
- [What a sim node costs](what-a-sim-node-costs.md): halos as differences, fewer wakes, larger lots, and when to ask twice.
- [Lots by time](lots-by-time.md): sizing lots by what they take, what fits a node, and moving lanes off slow machines.
- [Rollback](rollback.md): one pass a frame, why it skips nothing, and its rim.
- [A deputy for each owner](a-deputy-for-each-owner.md): twins for the provisional pass and for final scenes, and two scenes in one packet.
- [Lanes that fell behind](lanes-that-fell-behind.md): three loops that kept ticks late on idle machines.
- [A pass before the seal](a-pass-before-the-seal.md): previews on shared machines, cheaper resends, and copies to a dead partner.
- [Busy, hung or dead](busy-hung-or-dead.md): one slow tick that froze the venue, and a wait that never ended.
- [A wrong result](a-wrong-result.md): why a checkpoint waits for a second lane, and a tick does not.
- [Work that was repeated](work-that-was-repeated.md): a director's announcements and assignments, made once.
- [One way to recover](one-way-to-recover.md): every loss is mended from the kept checkpoint.
- [Checkpoints that need no archive](checkpoints-that-need-no-archive.md): lanes catch up while most archives are away.
- [A pass in strips](a-pass-in-strips.md): a heavy provisional pass is shared among threads.
- [The reach of an island](the-reach-of-an-island.md): who is placed with an island.

## The log, consensus and the clock

- [The log as its own snapshot](the-log-as-its-own-snapshot.md): repeating any answer for a minute.
- [Electing the log's leaders](electing-log-leaders.md): quick elections without random time-outs.
- [A leader that is slow but alive](a-leader-that-is-slow-but-alive.md): late words count as silence, and lanes spare the leader.
- [A stall of any length](a-stall-of-any-length.md): why the back-off made ticks late, and what replaced it.
- [What the log costs](what-the-log-costs.md): wakes and syncs, not inputs; hops in series; and turns that grew with the crowd.
- [A leader out of touch](a-leader-out-of-touch.md): one that reaches its own group, and not the others, or not the gates.
- [Old disks](old-disks.md): a replica that may have forgotten its promises.
- [Trusting a restarted replica](trusting-a-restarted-replica.md): five faults in those first rules, and the model that checks the new ones.
- [Who keeps a mark](who-keeps-a-mark.md): confirming calls while every shard is away.
- [A mark and its second disk](a-mark-and-its-second-disk.md): a shard's reply waits for a second keeper only while that keeps up with the first.
- [A twin for a shard's leader](a-twin-for-the-leader.md): batches go to every replica, so that a leader can hand over early in a bad spell.
- [Four of five go on](four-of-five-go-on.md): giving a machine up after a power cut, why that takes a new era, and what five replicas cost.
- [One rule for a bad replica](one-rule-for-a-bad-replica.md): dead, stuck or slow, it is moved only when the move can be finished.
- [Repair with nobody there](repair-with-nobody-there.md): spares, moves, and why two of three still wait after a power cut.
- [Faults where features meet](faults-where-features-meet.md): four that were found by reading, between idle ticks, rules, slots, repair and a live change.
- [Entries that overtake](entries-that-overtake.md): where acknowledgements wait, and no sync behind another.
- [Marks that overtake](marks-that-overtake.md): keeping ticks in time on slow disks.
- [A shadow for snapshots](a-shadow-for-snapshots.md): encoding the control group's state off the thread that seals.
- [A disk that rots](a-disk-that-rots.md): the bytes that no checksum covers.
- [A full disk](a-full-disk.md): our worst loss of data, and faults under the real storage engine.
- [Slow disks and slow names](slow-disks-and-slow-names.md): two queues that did only work that nobody wanted any more.
- [The venue's clock](the-venues-clock.md): why one wrong clock cannot move it.
- [No rule lets four go on](no-rule-lets-four-go-on.md): why five replicas wait after a power cut.
- [A way round a cut link](a-way-round-a-cut-link.md): followers pass inputs and calls on, and answers back.
- [Catching up on spare network](catching-up-on-spare-network.md): a follower that is behind gets one piece more in each round trip.

## History, restoring and upgrading

- [Archiving history](archiving-history.md): the layout of a segment, and carrying inputs out of the log.
- [A feed of events](a-feed-of-events.md): deriving it from history, and what a reader is told of a gap.
- [History at a festival](history-at-a-festival.md): packing, replaying and restoring 250,000 players.
- [Bans in checkpoints](bans-in-checkpoints.md): storing a long list every five minutes, not every ten seconds.
- [An empty venue](an-empty-venue.md): from 51,840 files a day to 48, with no election and no hole.
- [Branches of history](branches-of-history.md): storing every course of a world, in place of guessing which is real.
- [A copy of history on each machine](a-copy-of-history-on-each-machine.md): surviving a lost disk without a shared store.
- [Every copy](every-copy.md): why `restore` needs all three machines' copies, and how it tells that two have parted.
- [One checked read](one-checked-read.md): when a file counts as lost, restoring from several copies, and giving up no tick unasked.
- [Sizing a cluster](sizing-a-cluster.md): what a crowd takes, from measured runs, and growing for a show.
- [History leaves room](history-leaves-room.md): what gives way when a disk is full of history, and who decides.
- [Pruning history, and parts that come back](pruning-and-twins.md): three things that go wrong on day two.
- [Naming a world](naming-a-world.md): why there are lineages, claims and generations.
- [Changing a running cluster](changing-a-running-cluster.md): one short switch, who decides it, and what it costs.
- [Seeing a change through](seeing-a-change-through.md): comparing every machine's file, and looking at the gates before saying "changed".
- [Reviewing `change`](reviewing-change.md): cues that came twice, what a stop waives, and a token that could bring code.
- [Two machines check an opening](two-machines-check-an-opening.md): no generation starts on one machine's word.
- [Formats that can change](formats-that-can-change.md): reading old records by name, from each format's frozen shapes.
- [What a clean stop leaves in the store](a-clean-stop.md): waiting for the store, and storing bans at once.
- [A move names its generation](a-move-names-its-generation.md): so that old moves to spares count in no other.
- [The last tick of a generation](the-last-tick-of-a-generation.md): how a switch makes its last tick final.

## Networks, keys and security

- [The inner network](the-inner-network.md): TCP on each part's own thread, and what happens after a cut.
- [Other people's networks and keys](other-peoples-networks-and-keys.md): IPv6, NAT, strict TLS, and keys as people paste them.
- [Certificates that renew themselves](certificates-that-renew-themselves.md): self-signed certificates with no restart, and hashes known in advance.
- [Who pays](who-pays.md): strangers, ticket-holders and stolen keys.
- [The price of a handshake](the-price-of-a-handshake.md): a library's default that we paid for everywhere.
- [A seat and its ticket](a-seat-and-its-ticket.md): a seat is bound to the ticket that was checked for it.
- [What a stolen key can still do](what-a-stolen-key-can-still-do.md): and the designs that would end it.
- [Keeping a machine's keys apart (not done)](keeping-a-machines-keys-apart.md): why Landlock alone does not do it.

## Gates: what they send, and what it costs

- [A gate for each machine](a-gate-for-each-machine.md): the whole crowd at every gate, and a thread for each core.
- [A backend that only passes things on](a-backend-that-only-passes-on.md): the crowd on other threads, answers routed, and batches on a beat.
- [What following the crowd costs](what-following-the-crowd-costs.md): why each gate still codes the far crowd, and a limit on a plan's handoffs.
- [Few, large gates](few-large-gates.md): ten layouts for 10,000 players, and why the cheapest were no good.
- [Frames that stand alone](frames-that-stand-alone.md): 96 bodies a tick in 300 kbit/s.
- [A broadcast of files](a-broadcast-of-files.md): who writes a show for those outside, what it costs, and what could name a fan.
- [The whole crowd](the-whole-crowd.md): 40,000 more in the same 300 kbit/s, lower budgets, thin lines and spectators.
- [Finding each player's nearest](finding-the-nearest.md): exact neighbours, 2.4 million times a second.
- [The cost of a packet](the-cost-of-a-packet.md): the transports, and congestion control for frames that go stale.
- [Our own data path](own-data-path.md): carrying open QUIC connections without the general library.
- [The cost of sockets](the-cost-of-sockets.md): what is left of a packet's cost, acknowledgements that need not exist, and a handshake.
- [XDP](xdp.md): going past the kernel's stack, on several threads, and why it is not the default.
- [Cheaper frames](cheaper-frames.md): a vector packer and prefetching, with the same bytes.
- [A frontend's logic](a-frontends-logic.md): tables by slot, waiting for memory together, final ticks that do not wait, and stalls that thin nothing.
- [Confirmed frames](confirmed-frames.md): lists as changes from those that a player keeps, velocities, and rows that a vector packs.
- [The bytes of a frame](the-bytes-of-a-frame.md): their entropy, lists by columns, and a hidden page.
- [When bytes count](when-bytes-count.md): a player's budget through a stall and a slow move.
- [Waits that are only phase](waits-that-are-only-phase.md): the roofline of an answer and of an input's showing, previews of what is not yet committed, and when a round starts.
- [The way of an input](the-way-of-an-input.md): each stage of an answer and of its showing, three waits that were taken out, and ten changes that did not pay.
- [What is left of a frontend](what-is-left-of-a-frontend.md): why tuning cannot give half as many players again for a core.
- [A gate among forty thousand](a-gate-among-forty-thousand.md): a cheaper indexer, a sweep that fell behind, and districts' keys made from parts.
- [Packets by kind](packets-by-kind.md): what a player's 107 packets a second are, the one kind that could go, and ten changes to a frontend that gained nothing.
- [The last player](the-last-player.md): final ticks, the ceiling and the whole crowd when single threads stall.
- [A gate's last core](a-gates-last-core.md): prefetches that did not arrive, and what a player's packets are.
- [The far crowd, with room](the-far-crowd-with-room.md): lines that only lose packets, ticks that come late, bends in place of a full line, and a district for everyone.
- [Where a player's bytes go](where-a-players-bytes-go.md): each part against its floor, shorter headers, and why cells are still squares.
- [One bucket](one-bucket.md): a token bucket for each of a player's gates in place of fourteen reserves, and one message of roles.
- [The cost of a gate](the-cost-of-a-gate.md): waiting for memory, the longest turn, and a path that is really bad.
- [What a player costs](what-a-player-costs.md): packets, five tries at cheaper ones, and fewer bytes between machines.
- [A budget that held by luck](a-budget-that-held-by-luck.md): what passed low budgets, and why no rule makes the ceiling certain.

## When a gate or a line fails

- [Changing gate](changing-gate.md): a queue of handshakes that never got shorter, and the standby.
- [Partners](partners.md): a second gate for each player; a last-chance copy against sending twice, and four partners against one.
- [A twin for a gate](a-twin-for-a-gate.md): a partner that covers within milliseconds, against one that always sends.
- [A twin for every input](a-twin-for-every-input.md): each goes to both gates at once; three other designs; far players' refused inputs.
- [One budget for a gate](one-budget-for-a-gate.md): one measure of a thread's spare time.
- [Waking for answers](waking-for-answers.md): what an answer's two waits at its gate cost.
- [A partner's acknowledgements](a-partners-acknowledgements.md): a gate's profile, and what is not worth building in the transport.
- [Every final tick](every-final-tick.md): a player asks for the ticks that they lack; newcomers; and why the standby stays.
- [An attack on partners](an-attack-on-partners.md): the stalls, cuts, moves and restarts that still cost final ticks.
- [An attack on missed ticks and budgets](an-attack-on-missed-ticks.md): a window that had grown, a lost answer that cost a gate, and what asking for old ticks cost.
- [Players at home](players-at-home.md): downloads, outages and firewalls, and two sessions that must say the same.

## Overload

- [Declaring overload](declaring-overload.md): a node says so before it misses frames, and a scenario that shows it on any computer.
- [Doors close for load, not for lateness](doors-close-for-load.md): fewer players make no disk quicker.
- [Catching up under overload](catching-up-under-overload.md): provisional state gives way to final ticks.
- [A rush at the doors](a-rush-at-the-doors.md): three kinds of traffic that grew as the log slowed, and stopped a festival.
- [A fair queue](a-fair-queue.md): where a place lives, what waiting costs, and knockers.
- [Admitting against room](admitting-against-room.md): places, the median machine, and relief that stops.
- [One failure detector for the directors](one-failure-detector.md): a vote in place of four guesses, and why eight others stay.
- [A starved gate](a-starved-gate.md): which symptoms were the product's, and which those of frozen bots.
- [Needless cover](needless-cover.md): fewer ticks sent twice, heartbeats, copies and moves, and the rounds that began without their view.
- [A path that bunches](a-path-that-bunches.md): why players received more than their budget, and why only they can measure that.
- [Slack under the ceiling](slack-under-the-ceiling.md): three guards of the far crowd that stalling machines had missed.
- [A slow gate](a-slow-gate.md): one measure of lag against a gate's partners, which moves newcomers, partners and players.
- [Hedged inputs](hedged-inputs.md): players of a gate that has stalled send each input to their partner too, which answers it; and why no scene is held back.
- [Relieving a gate](relieving-a-gate.md): moving players off a slow machine.
- [A starved gate](a-starved-gate.md): joins that got no answer, and a loop that woke itself.
- [Spells of slowness](spells-of-slowness.md): a gate that was three times slower sent a sixth of its frames.
- [A slow log](a-slow-log.md): a collapse that fed itself, and how a shard now sheds what it cannot do.
- [A seal goes first, and then the inputs that it would close out](a-seal-goes-first.md): and then the inputs that it would close out.

## Players and their inputs

- [Any id for a player](any-id-for-a-player.md): text ids from a login service, and the numbers that others see.
- [Finding a fan by id](finding-a-fan-by-id.md): a keyed number for every id, and look-ups that the login service must allow.
- [Turns in an outage, and leaving the queue](turns-in-an-outage.md): a gate that listens before it knows the time, and tells its partners who has come.
- [Dropping a ticket key](dropping-a-ticket-key.md): each seat remembers who signed its ticket.
- [One ticket in one place](one-ticket-in-one-place.md): sessions in the log, and a fence between their input numbers.
- [When an intent ends](when-an-intent-ends.md): players who vanish, and inputs from before an outage.
- [An intent as a lease: built, and taken out](an-intent-is-a-lease.md): why leases stopped held keys, and how lapses were mended instead.
- [The edge of the window](the-edge-of-the-window.md): knowing an input's arrival to a fraction of a millisecond.
- [Near and far players](near-and-far-players.md): when a client stamps ahead.
- [Guards that were missed for a reason](guards-missed-for-a-reason.md): a newcomer's first inputs, inputs that missed the seal, and final ticks that waited for a frame.

## Running a show

- [Bytes from a body](bytes-from-a-body.md): performers' poses, past the log and in no packet of their own.
- [The stage door, and passes in tickets](the-stage-door.md): who may pass a closed door, and four bits in a body that had none to spare.
- [Cues, performers and who is who](cues-and-who-is-who.md): a set list that the log runs, and how cues were lost, late and doubled.
- [A show's own rules](a-shows-own-rules.md): a module that is called for each body, what it costs, and how a show without one pays nothing.
- [A host that cannot run the rules](a-host-that-cannot-run-the-rules.md): a dropped error that became final state, and modules that load and cannot work.
- [A memo belongs to the player](a-memo-belongs-to-the-player.md): how 31 bits get from a lane to the log and back, with no wait at the door.
- [Stewards and bans](stewards-and-bans.md): who checks a token, how a gate hears of a ban, and a director that was paused.
- [A lease on the ban list](a-lease-on-the-ban-list.md): how a gate that is cut off or paused knows that it may have missed a ban.
- [Answers that claimed too much](answers-that-claimed-too-much.md): open doors that let nobody in, and other answers that were not quite true.
- [Looking in from outside](looking-in-from-outside.md): a console that shows every body and steps none.
- [A console that tells the truth](a-console-that-tells-the-truth.md): a ban that fell on the wrong fan, and confirming only what happened.
- [A line for a full area](a-line-for-a-full-area.md): those who cannot land hold up nobody else.
- [Keeping every cue for 90 seconds](every-cue-for-90-seconds.md): at any rate that the venue accepts.
- [Layouts start from what runs](layouts-start-from-what-runs.md): resizing moves the least, and no zone is fatal.
- [Rewards and cues are held until the rules have taken them](rewards-and-cues-are-held.md): exactly once, through halts, unloads and restores.

## Clients and the page

- [One client core](one-client-core.md): the Rust session and crowd as WebAssembly behind the TypeScript API, and what that costs and gains.
- [A client for game engines](a-client-for-game-engines.md): a C library that never waits or aborts, and the release.
- [The page and the demo](the-page-and-the-demo.md): a browser joins without a certificate warning.
- [Drawing everyone, and playing in time](drawing-everyone.md): one person on two clocks, 40,000 in a few milliseconds, and music.
- [Drawing one's own body](drawing-ones-own-body.md): predicting the legs alone.
- [The view](the-view.md): what to draw, worked out once in the core for every library.
- [The Godot add-on](the-godot-add-on.md): an extension on the C library, and why it and other platforms are tested by hand.
- [A browser is one player](a-browser-is-one-player.md): so that bans, invitations and friends outlast a new name or tab.
- [Pages for an installed program](pages-for-an-installed-program.md): building them in `cargo install`.

## Testing and checking

- [Shows that mix features](shows-that-mix-features.md): what fresh seeds found, all planted bugs in one build, and the model at its widest.
- [Hunting with the simulator](hunting-with-the-simulator.md): what it found, and what planted bugs showed that it missed.
- [Tests that fail once](tests-that-fail-once.md): the tests on real clocks, run again and again, and each failure's cause.
- [One scheduler for the tests](one-scheduler-for-the-tests.md): where CI's time goes, cores for each cluster, and stories that no longer try again.
- [Checking a run](checking-a-run.md): holding 200 million inputs against a replay.
- [Checking players who come back](checking-players-who-come-back.md): memos and rewards on real processes, under faults.
- [A record of hedged inputs](a-record-of-hedged-inputs.md): an independent check of each promise on real processes, while gates stall and disks are lost.
- [Fresh seeds and wide models](fresh-seeds-and-wide-models.md): a drained gate that left with a packet untold, and what new seeds and the largest bounds found.
- [What a fault excuses](what-a-fault-excuses.md): a skew of 1 ms that excused a whole run, and weather.
- [Feeding a crowd](feeding-a-crowd.md): a full house in the log and the lanes, with only some players connected.
- [Bots that follow their gate](bots-that-follow.md): on a fleet, a bot moves to its gate's machine, and its other connections are relayed.
- [Bare acknowledgements between machines](bare-acknowledgements.md): half of a full house's packets held no message.
- [Bad hosts](bad-hosts.md): stalling single threads, and telling who was short of time.
- [What the bots record](what-the-bots-record.md): sums of hashes in place of lists or samples.
- [What bots cost](what-bots-cost.md): fitting a full house's players into ten cores.
- [Bots that read on a thread of their own](bots-read-on-their-own-thread.md): built, and taken out.
- [Cheaper bots](bots-at-a-third.md): our own QUIC and batches, with a control that keeps them honest.
- [Bots that stand in for each other](bots-that-stand-in.md): what can be done when a host stops one core.
- [The copy that came first](the-copy-that-came-first.md): how bots on a gate's machine hid what partners do.
- [Bots that wake less](bots-that-wake-less.md): two threads play all groups, and others help only a late one. Why bots fall behind on a starved machine.
- [Trunks that redial](trunks-that-redial.md): what held a relay up for five seconds, and what did not.
- [The bill, and slow hardware](the-bill-and-slow-hardware.md): a show's cost in its report, and conditions that excuse nothing.
- [A share of 191%](a-share-of-191-percent.md): two sides of a figure that were counted apart.
- [What the audit takes off](what-the-audit-takes-off.md): a check that was changed after it was missed.
- [An attack on our own mending](an-attack-on-our-own-mending.md): what an independent review found in the new code for stores, sessions and limits.
- [An attack on the venue and the stewards](an-attack-on-the-venue.md): random building sites, a steward's token as a weapon, and what `restore` forgot.
- [Failures in CI](failures-in-ci.md): each failed job, and its cause.

## Bugs and past runs

- [Bugs](bugs/README.md): a page for each, and what the fixes cost.
- [Rehearsals](runs/rehearsals.md): every report, the bad ones too.
- [Earlier benchmarks](runs/earlier-benchmarks.md): scenarios on one computer, a connection, the page and the console, on earlier builds.
- [Old worlds and old programs](runs/old-worlds-and-programs.md): what earlier releases stored and documented, tried on this one.
- [A long night](runs/a-long-night.md): two hours, with 60 faults.
- [A record of clients against the promises](runs/a-record-against-the-promises.md), and [what the fixes after it cost](runs/what-the-fixes-since-e5ef20a8-cost.md).
- [From a clean clone](runs/from-a-clean-clone.md): the tutorial, another game, and files as people save them.
- [Runs of the audit](runs/audit.md), and [of the simulator](runs/simulator.md).
- [Small measurements](runs/small-measurements.md): the page, the fuzzers, the step and the tests.
- What was missed [before partners](runs/before-partners.md), and [by d39c311a](runs/misses.md).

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
