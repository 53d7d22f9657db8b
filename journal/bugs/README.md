# Bugs

A review of e83258b ranked 96 bugs, worst first. Later ones have the next numbers, or the label that their finder gave them. Each has a page: how it showed, who found it if that was not that review, its cause, the fix, its test, and what a review of the fix found.
A page with no review has had none yet. [Known issues](../../docs/known-issues.md) lists those that are open, in whole or in part.

## Open bugs and their tests

There is a row for each bug under [Bugs](../../docs/known-issues.md#bugs). Each test asserts the right behaviour, and is expected to fail: `cargo test -p quayside-CRATE NAME`.

| The line | Crate | Test |
|---|---|---|
| The archives' machines are stopped first | `-p quayside` | `the_store_has_all_that_was_confirmed_though_the_archives_machines_were_stopped_first` |
| One shard's machines are stopped first, and the other ways in which history is lost or left unstored | | **None** |
| A director's false ticks, or one key while both others are away | | **None** |
| A gate's key | `log` | `a_gate_cannot_act_for_a_player_who_has_never_come_to_it`, `a_stolen_gate_key_cannot_fill_disks_that_hold_three_times_what_the_players_need`. **None** for a sim node's, or the feed's token |
| A machine's parts read each other's keys | `operations` | `a_part_cannot_read_the_keys_of_the_others_on_its_machine` |
| A restarted program is told cues again | `client` | `a_program_that_is_restarted_after_a_restore_is_told_no_moment_twice` |
| Old moves count after a restore; a vote of an earlier release splits; an old client's newcomer | | **None** |
| An archive that is far behind | `archive` | `an_archive_that_is_far_behind_holds_few_segments_of_a_festival` |
| A large terrain's arrival; cues behind a backlog; a damaged ledger under `up`; readers' limits | | **None** |
| One who is never ready holds up the queue | `log` | `one_who_is_never_ready_is_passed_over_though_no_leader_lasts_over_a_few_seconds` |
| A fault or a zone's return at a full house; sim machines whose networks fill | | **None.** They take many machines: `peak.toml`, `peak-losses.toml`, `peak-zone.toml`, `bad-night.toml` |
| Two restores use the same tick numbers | `store` | `a_later_restore_starts_beyond_an_earlier_though_the_clock_is_wrong` |
| A full house is late if two of a shard's machines lose half their time | `simulator` | `no_tick_is_late_though_two_of_a_shards_three_replicas_lose_half_their_time` |
| A gate's machine loses most of its time | | **None.** `a_gate_that_runs_for_a_tenth_of_the_time_keeps_no_player_and_costs_no_far_newcomer_a_tick` allows for the refused inputs |
| An intent can outlast its 2 s | `log` | `a_silent_players_intent_ends_within_two_seconds_though_their_partner_is_dead_and_leaders_come_and_go` |
| A gate and its partner stall together | `simulator` | `no_tick_is_late_though_every_gate_loses_a_third_of_its_time`, `two_gates_that_lose_half_their_time_cost_no_tick_after_three_seconds` |
| Gates that all lose over half of their time | `gate` | `a_gate_with_time_for_a_packet_in_every_sixth_tick_sends_final_ticks_in_time` |
| A full house misses guards; 100,000 are late | | **None.** They take many machines: `peak.toml`, `hundred-thousand.toml` |
| A crowd that takes over a tick to step | `simulator` | `lanes_that_have_no_room_make_no_tick_late` |
| Very detailed venues | `world` | `a_move_looks_at_few_of_hundreds_of_round_zones`, `a_move_looks_at_few_of_the_slabs_under_it`, `a_step_is_quick_in_a_nook_that_earlier_rules_have_packed` |
| On three cores the doors let in a little too many | | **None.** It takes real cores: `twice-the-load.toml` |
| The doors close after a fault | `simulator` | `the_doors_stay_open_while_lanes_catch_up_after_a_fault` |
| A sudden flood of inputs | `simulator` | `an_overload_of_twenty_times_what_a_shard_can_do_makes_no_tick_late` |
| The schedule restarts after a long stall | `simulator` | `the_schedule_holds_while_no_tick_is_final_for_25_seconds` |
| Acknowledgements over 50 ms | | `far-side` in `audit/quick.txt`, for bad lines. **None** for a flood or a rush |
| A follower with a full disk; a slow link to the leader, or only one way to each control replica; a leader that stalls under load | | **None** |
| Slow disks make answers slow | `simulator` | `on_slow_disks_an_answer_comes_within_the_guards_50_ms` |
| A leader's stall, with long round trips | `simulator` | `no_tick_is_late_when_one_replica_at_a_time_stalls_and_their_round_trips_take_20_ms` |
| Far players lose over 0.1% of their inputs | `simulator` | `a_gate_that_stops_costs_no_more_inputs_than_the_guard_allows_just_beyond_250_ms_with_40_of_jitter`; `far-side` in `audit/quick.txt` |
| An input takes just over 100 ms to show | | **None.** It was seen once, in `closing-time.toml` |
| A second gate failure | `simulator` | `the_death_of_a_gate_that_players_have_just_fled_to_costs_them_no_final_tick` |
| A change of gate with a ticket that is no longer good | `client` | `final_ticks_go_on_through_a_partner_though_the_login_service_takes_over_three_seconds`. **None** for over 256 at once |
| An intent can end too soon | `log` | `reports_that_are_held_up_for_seconds_at_a_players_only_gate_end_no_intent_early` |
| Far players are slow to return | | Both `test.fails` in `web/client/test/homes.test.ts` |
| A sudden queue on a line | `client` | `a_player_with_no_partner_keeps_their_connection_when_a_download_adds_four_seconds_at_once`, `a_download_that_adds_six_seconds_costs_no_input` |
| A path that narrows loses final ticks | `gate` | `a_path_that_narrows_to_500_bytes_loses_no_final_tick` |
| A budget is exceeded | | **None.** The simulator's 240 shows with a cut no longer have it |
| Over four tabs displace each other | `gate` | `five_tabs_that_join_at_once_wait_side_by_side_as_four_do` |
| A fan who withholds a spectator's ticket | `gate` | `a_fan_who_withholds_a_spectators_ticket_plays_no_longer_than_the_fans_lasts`. No gate alone can pass it: the venue sees only what it sees of a fan whose login service is down, who must stay in: the first case of the gate's `a_performers_seat_ends_with_the_last_performers_ticket_that_it_has_shown` |
| A full house that all swerves is drawn too far out | | **None.** It takes a full house: `cargo bench -p quayside-gate --bench whole_crowd swerving` |
| The far crowd after a gate's death, with no partner | `gate` | `each_of_twelve_far_players_with_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died` |
| A gate that stalls while its partner covers | `gate` | `a_gate_that_stalls_and_is_covered_throughout_still_sends_a_full_crowd` |
| A far player gets a slice late when their gate changes or stalls | `gate` | `a_change_of_gate_costs_a_full_crowd_no_frame_and_no_key` |
| A far player waits over 15 s for a district | | **None.** `cargo bench -p quayside-gate --bench whole_crowd 100000` shows it |
| A gate that never gets a tick | `gate` | `one_tick_that_a_gate_never_gets_spoils_no_frame` |
| A thin line is late at times | `gate` | `on_a_line_of_110_kbit_provisional_state_is_as_fresh_as_its_guard_asks` |
| Overlap along cuts | | **None.** Some runs of `club.toml` show it. In eight trials of `placement`'s club, cuts were 0 to 0.8 cm worse, and the check allows 1 |
| Islands are split after several faults | `placement` | `islands_in_any_crowd_that_is_cut_are_whole_as_soon_as_a_fault_is_over` |
| Dear islands are cut on nodes with one worker | `placement` | `islands_of_up_to_3000_dear_bodies_are_whole_on_nodes_with_one_worker` |
| A thick crowd of over 7,500 has islands with newcomers on other nodes | `placement` | `all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd_that_no_node_could_step` |
| A switch costs players more than its stop | `simulator` | `a_switch_costs_players_no_final_tick_once_its_stop_is_over` |
| `exact` lacks most of the 120 ticks before a switch | `-p quayside` | `each_of_the_last_120_final_ticks_can_be_asked_for_after_a_switch` |
| A ticket's seats | `log` | `one_ticket_is_given_no_more_than_six_seats_before_the_roll` |

Some aims and limits have such a test too:

| The line | Crate | Test |
|---|---|---|
| A thick crowd that stands still is handed about | `placement` | `no_thick_crowd_whose_islands_flicker_is_passed_to_and_fro` |
| Old final ticks double a thread's searches | `gate` | `players_who_ask_for_every_old_tick_add_at_most_a_quarter_to_a_threads_searches` |
| Most disks are rolled back together | `log` | `a_world_whose_disks_all_go_back_together_says_so` |
| `restore` cannot tell an old backup | `store` | `a_reader_knows_that_a_store_has_been_rolled_back_with_its_doubles` |
| A machine of a copy is put into the original | `host` | `a_folder_of_a_copy_that_ran_without_one_machine_stays_in_doubt` |
| One machine of three is lost in a power cut | `log` | `after_a_power_cut_the_venue_goes_on_though_one_machine_does_not_boot`, `the_venue_goes_on_if_a_replica_restarts_soon_after_another_has_fallen_silent` |

## What the fixes cost

The fixes from af424dcd to a139e0ef cost nothing that could be measured in `ten-thousand.toml --nodes 16`, with three runs of each build in turn on 32 cores. All six passed, with no late tick and answers of 35.7 ms at p99.
Players for a server core were 1,141, 1,114 and 1,257 before, and 1,144, 1,278 and 1,276 after. The worst tick took 323, 319 and 319 ms before, and 319, 320 and 318 after. The slowest single answer took 50, 153 and 54 ms before, and 48, 196 and 45 after. The reports were not kept, and no full house was played.

What follows is the account at d39c311a. The cost of a later fix is on its own page.
Little of this has been measured on a quiet computer, and nothing at a full house. The fixes between f0d449a0 and acee069b have, by three runs each of `club.toml` with `--nodes 4`, on 32 quiet cores. All six held every guard.
Ticks were final under 1 ms later at p50 and p99. Acknowledgements took 41.5 ms at p99 before and after, but the slowest took 49 to 104 ms, against 48 to 54. The CPU time was within its range.

| | Cost | Bugs |
|---|---|---|
| Lag | A tick waits for a second machine. In virtual time it is final at 311 to 316 ms, and at 330 to 350 with a machine dead. On a starved computer the median rose from 334 to 357 ms | 20 |
| | Every answer and every seal waits for a sync in another group, which syncs more often for that. In virtual time with syncs of 1 to 3 ms, an answer is 2 to 4 ms later and a final tick 2 to 3 ms. With syncs of 4 to 8 ms an answer is 8 to 10 ms later, and on real machines acknowledgements may now miss their guard. If most control disks take 30 ms to sync some ticks are late, and at 60 ms over half. While no disk of another group can be reached, no input and no join is answered. Nor is an input while the control group waits on disks that are down to their reserve | 22 |
| | A call takes two commits, and so does a read. A spectator's join takes one. A change to the venue is confirmed 0.4 to 0.8 s later | 2, 3, 14, 32, 54 |
| | A welcome takes three to five round trips longer: 0.2 s nearby, 1.8 to 3 s from 300 ms away, and 5 s if a firewall hides the partner | 76 |
| | Under 180 kbit/s, while two gates send, final ticks are up to 33 ms older and provisional state comes two or three times a second | 84, 148 |
| | Handshakes share one slice of a gate's turn, so a crowd comes in more slowly at a busy gate | 15, 88 |
| | The last newcomer in a deep crush is full grown after 57 s, not 47 | 75 |
| Cores and memory | Three final lanes for each lot, not two: sim nodes took 0.40 cores for 900 players, against 0.33 | 20 |
| | With sim nodes on under three machines, archives step the whole venue too, on one thread each | 20 |
| | An archive reads up to eight stored files a second, to find rot | 107 |
| | A gate keeps 256 final ticks, not 64: by arithmetic, 200 to 300 MB more at a full house | 83 |
| | A large and lively crowd takes about twice the coding. Districts share one level, so a pit of 100,000 is 55 cm out, not 37 | 39 |
| | A crowd that presses on tiers or a wall takes about a tenth more instructions to step | 16 |
| | A client keeps about 20 bytes more for each body in each showing of the whole crowd | 195 |
| | The control group's state is encoded and stored with each of history's checkpoints | 4 |
| Availability | No tick is final without a second machine. While archives verify, a stolen archive's key can raise an alarm | 20 |
| | A gate that sends only stale final ticks for 500 ms gives its players to its partners, whether or not they have room. | 104, 196 |
| | The doors shut after 0.4 s of slow passes that miss frames, not 1.5 s | 111 |
| | A shard's leader whose share of a turn takes over 10 ms accepts about a twentieth fewer inputs, and its seals wait for none, and its answers wait for its seals | 81 |
| | Whoever's only way out of a new block or zone is a full nook waits inside it | 16 |
| | A replica that was silent for over 10 s needs both others to come back, and to write | 45 |
| | A follower whose disk has only the room for a cut left takes no entries | 61, 116 |
| | A stolen gate's key can move a group's lead every 3 s, just after a seal | 155 |
| | For 5 s after the schedule has restarted, an input is refused as early if a later one in its packet is | 95 |
| | A group stops if another knows that it has lost entries. So does a backup whose groups were copied at different times, or whose store has gone on | 22 |
| | After a restart of every part the venue waits for the archives: a second if some are missing, two if the store hangs, and five if most are missing. One archive's folder from a snapshot that has run keeps it waiting until that is emptied | 22 |
| | A gate that lacks a lot's scene sends that tick to nobody until it has it. One without a lease seats nobody | 1, 19 |
| | Reads fail while the control group has no majority. A call may get 409, a change to the venue 412, and a pile of blocks 400 | 2, 3, 16, 32 |
| | `upgrade` and `restore` step the last ticks twice, and refuse on a machine that fails a known sum | 118 |
| | A mistaken `claim` for a backup that is seconds old holds up production's archives for 15 s | 126 |
| | `claim` needs `--same-history` for a store that was another cluster's or generation's, and ends before this one's history. So it does for its own, if no archive remembers writing the last segment there. An archive's folder has a new file, `links`, of up to 4 MB | 131, 166 |
| | Disks that are moved need `claim` for a store beside the cluster's file too, unless they are in `parts/` there. So do those that `restore`, or `upgrade` of copies, made without `--take-over`. Both need it again on a machine that is replaced | 176 |
| | `restore` needs `--older-key` if history ends in the middle of a rotation, and the file has the newer key | 150 |
| | In a folder, `prune` counts no stop across a reboot without `--trust-clocks` | 6 |
| | `restore`, `upgrade` and `prune` refuse while a file that they ask for is out of reach | 151 |
| | `upgrade` refuses while any replica's folder is missing, or the store is full. `prune` keeps copied history for longer | 5, 6, 68 |
| | A gate that has started, or has skipped ticks, shows the whole crowd a third of a second later | 85 |
| | For 1.4 s after final ticks have come in a rush, everyone is sent 40 kbit less of the farther crowd and of old ticks | 109 |
| | Under 300 kbit a client sends its partner a packet for each new page of cues. Cues that are catching up take half of the budget from provisional state | 105 |
| | From over about 210 ms away, on a line that has lost a frame in the last 10 s, an input takes up to four packets, not two. One with no time to spare is copied twice on any line | 79, 194 |
| | A moving player sends their partner up to two small packets a second. One who holds a key sends an input every 1.5 s | 12 |
| | A partner that covers is billed 5 kbit/s more, for the coarse grid. It may send a stalled player 1.5 kB of answers unbilled | 86 |
| | A resume takes a round trip between control replicas, and so does an ending that a gate sees for itself. A banned player is told so only after a commit | 154, 158, 159 |
| | A shard whose leader has restarted or been paused is back up to half a second later, if anyone was moving | 156 |
| | On a low budget the venue waits while look-ups lack room | 163 |
| | A vanished player's body stays for 94 s, not 90. A place is held for 30 s for a change of role | 121, 122 |
| | `who` fails for a body that has never joined, and a leave waits for the join or the cues before it | 124, 143, 144 |
| | A cut between the control leader and any gate moves the lead | 147 |
| | A sheet has up to 384 cues, not 128. An ended seat is kept for 41 s, not 10, and a dead gate is sent scenes for 4 s, not 1.5 | 123, 154, 168 |
| | `upgrade` refuses linked disks and a world that has never run, and does not run beside `prune`. `up` refuses `--listen 0.0.0.0`, and takes 3 s to refuse a folder from which parts run | 202, 208, 209, 211, 214 |
| | A steward's retry that spans the change from an earlier program to this one is taken for a new call. An action with a bad token is refused up to 5 s later if a director hangs | 199, 202 |
| | `status` also exits 1 if its own machine's clock is over 3 s ahead, and for clocks that are 3 s behind though no ticket has an `nbf` | 204 |
| | A song with a wrong address draws a request from each player every 16 to 32 s | 213 |
| | A question about a tick in the moment before it is announced may get `TryAgain` | 179 |
| | `up` gives a cluster new ports if another `up` has reserved their block | 169 |
| | A drain or restart takes 2 s longer while one of the part's peers is cut off, and up to a second longer for any sim node or archive, or 4 s just after a cut. An unban takes a second | 62, 182 |
| | A player who changes gate or partner has three connections for two to four round trips, and a draining gate waits for that | 76, 168 |
| | A part that is behind asks a second control replica, up to ten times a second. Every director tells a gate its partners | 171, 185 |
| | Spectators change gate once after the whole venue has waited for 0.7 s. An idle player then takes up to 2.4 s to leave a dead gate | 179, 187 |
| | An archive's disk needs room for 40 checkpoints. Two archives that were each left alone take up to a minute to keep one | 184 |
| | After a power cut that fills the computer, gates once declared overload in 3 runs of 4, against none before, and the servers took 2 to 3% more cores. [The overload did not repeat](../runs/audit.md) as a difference between the builds | Unknown |
| | A dead leading director is replaced after 1.5 s, not 0.3, if every standby that is left is on a line that loses packets. Such a standby waits up to 10 s for a fit one that cannot reach the log | 205 |
| Formats | Rules 5, inner protocol 9, folders 5 and bots' records 9. A world of e83258b needs `upgrade`, and its ticks still replay by rules 4. History is still format 2, with more after each checkpoint, and a folder has `uptimes/` | |
| | Worlds of the builds in between, with folders of format 3 or 4, are refused: version 5 of the rules and the logs' entries changed again | 16, 24, 35, 75, 95, 167 |
| | A `prune` that cuts within 65 s of history's end keeps those seconds' inputs, in a new kind of file | 165 |
| | The players' protocol is still 2. `Missed` has a longer form, and `Cover` is new. A client may ask for checked fine pieces, bodies' sizes, notes on who came and went, and cues' places | 35, 40, 76, 83, 85, 91 |
| | Servers must be upgraded before clients: a gate of e83258b ends a client for good when it sends the longer `Missed` | 83 |

## The pages

- [1](bug-01-torn-final-scenes.md): final scenes that left out near bodies
- [2](bug-02-a-late-call-undoes-a-confirmed-one.md): a call that had failed landed later, and undid a confirmed one
- [3](bug-03-two-changes-to-the-venue.md): of two changes to the venue at once, one was lost
- [4](bug-04-restore-past-a-rotten-file.md): one rotten bit, and `restore` dropped all later history
- [5](bug-05-upgrade-from-two-logs.md): `upgrade` from two logs of three lost what was confirmed
- [6](bug-06-prune-with-clocks-behind.md): `prune` deleted history that was seconds old
- [7](bug-07-keys-deletes-keys.md): `keys` deleted every key
- [8](bug-08-restore-for-several-machines.md): `restore` for several machines changed the store in silence
- [9](bug-09-the-terms-version-fell.md): the terms' version fell across `upgrade` or `restore`
- [10](bug-10-answers-across-generations.md): an accepted input's answer never came after `upgrade` or `restore`
- [11](bug-11-final-ticks-under-new-rules.md): `upgrade` to new rules stepped final ticks again
- [12](bug-12-heard-without-a-seat.md): an intent ended while its player was heard
- [13](bug-13-a-lost-stop.md): a stop was lost, and the body ran on
- [14](bug-14-a-request-ends-a-director.md): one request with a made-up token ended a director
- [15](bug-15-a-stranger-makes-inputs-late.md): a stranger with 32 Mbit/s got half of all honest inputs refused
- [16](bug-16-a-large-block-stops-the-show.md): a large block or closed zone on a crowd stopped the show (partly open)
- [17](bug-17-a-full-log-after-a-restart.md): a shard that had stopped for space never went on after a restart
- [18](bug-18-a-release-packs-secrets.md): a release packed the cluster's keys
- [19](bug-19-a-gate-that-missed-a-rotation.md): a gate that missed a rotation of the ticket key
- [20](bug-20-a-wrong-tick-on-one-word.md): one faulty node made a wrong tick final
- [21](bug-21-a-wrong-digest-kept.md): a wrong digest was kept for good, with no alarm
- [22](bug-22-most-disks-are-old.md): two old disks of three lost acknowledged entries, and nothing was said (partly open)
- [23](bug-23-damage-or-a-torn-write.md): damage near the end of a log was taken for a torn write
- [24](bug-24-a-disk-of-a-copy.md): one disk of a copy that had run changed sealed ticks (partly open)
- [25](bug-25-old-disks-take-the-store-back.md): old disks took a store back from the restored world
- [26](bug-26-upgrade-of-disks-that-were-put-back.md): `upgrade` accepted disks that were put back
- [27](bug-27-disks-from-before-a-prune.md): disks from before a prune archived where no reader looks
- [28](bug-28-a-claim-excused-everything.md): after a `claim`, lost segments were never reported
- [29](bug-29-a-stale-cluster-file.md): an old `cluster.toml` after `upgrade --shards`
- [30](bug-30-ticks-used-twice.md): `restore` used final ticks, and body ids, a second time
- [31](bug-31-a-retry-acts-twice.md): a retry with the same key acted twice
- [32](bug-32-a-deposed-leader-answers-reads.md): a deposed leader answered reads
- [33](bug-33-restore-undid-a-removal.md): `restore` undid a removal
- [34](bug-34-an-empty-record-of-calls.md): the record of calls was empty after `upgrade` or `restore`
- [35](bug-35-a-cue-told-twice.md): a cue was told twice across `upgrade` or `restore`
- [36](bug-36-a-missed-cue.md): a joiner missed the cue that holds, and C# cut a cue short
- [37](bug-37-old-sessions-forgotten.md): after 17 newer sessions, an old one is forgotten
- [38](bug-38-an-input-that-crosses-its-floor.md): one input was too old to tell at one gate, and accepted at another
- [39](bug-39-two-gates-two-crowds.md): two gates showed the whole crowd differently
- [40](bug-40-a-damaged-fine-byte.md): a damaged byte of the fine layer was believed
- [41](bug-41-imported-venues-that-cannot-be-opened.md): the importer wrote venues that could not be opened
- [42](bug-42-late-for-good.md): a far player had every input refused as late
- [43](bug-43-starved-by-cues.md): cues starved a player of provisional state, and of cues
- [44](bug-44-two-seeds.md): one player without provisional state, and one without a cue
- [45](bug-45-one-down-and-one-restarts.md): one replica was down and another restarted, and the venue stopped (partly open)
- [46](bug-46-a-lease-by-way-of-one-replica.md): one control replica down, and another cut off from the gates
- [47](bug-47-a-leader-that-gates-cannot-hear.md): a leader that hears the gates, which cannot hear it
- [48](bug-48-joiners-stall-the-seal.md): joiners stall the seal
- [49](bug-49-friends-in-a-full-pit.md): a hundred joiners with friends in a full pit keep everyone else out
- [50](bug-50-a-gate-out-of-files.md): a gate that had run out of files took no WebSocket again
- [51](bug-51-idle-connections-lock-out.md): idle connections locked out stewards and Prometheus
- [52](bug-52-a-thief-stays-in.md): the remedies for a theft left the thief in
- [53](bug-53-a-restore-revives-a-key.md): `restore` brought back a ticket key that had been put away
- [54](bug-54-a-spectator-who-claims-to-resume.md): a new spectator passes closed doors and overload by claiming to resume
- [55](bug-55-one-ticket-twenty-seats.md): one ticket holds 20 seats
- [56](bug-56-a-performer-stalls-browsers.md): one performer stalled every browser
- [57](bug-57-a-panic-ends-the-game.md): a panic in the network thread ended the game
- [58](bug-58-a-fraction-ends-node.md): a number with a fraction ended a Node program
- [59](bug-59-a-slow-name-look-up.md): a slow name look-up froze the Rust and C clients
- [60](bug-60-calls-that-never-settle.md): `leave` never ended, and requests got no answer
- [61](bug-61-a-reserve-in-every-group.md): a control group, or a minority, whose disks had filled never went on
- [62](bug-62-drains-at-once.md): three drains at once took out every gate
- [63](bug-63-hellos-at-inner-ports.md): TLS hellos with no key put finality seconds behind
- [64](bug-64-a-flooded-log.md): a stolen gate's key filled the log, and the shard stayed stopped
- [65](bug-65-a-gates-key-fills-memory.md): a stolen gate's key made replicas hold 240 MB, and stall
- [66](bug-66-forged-joins-for-chosen-players.md): a stolen gate's key keeps chosen players out
- [67](bug-67-a-forged-checkpoint.md): a stolen archive's key passed off a wrong checkpoint
- [68](bug-68-the-store-is-refused-for-good.md): the archives refused the store for good
- [69](bug-69-answers-while-finality-crawls.md): while finality crawled, inputs went unanswered
- [70](bug-70-elections-that-never-end.md): no leader could be elected
- [71](bug-71-a-hostile-gate.md): a hostile gate ended a Node program, or made a game take 512 MB
- [72](bug-72-a-small-scene-that-asks-for-gigabytes.md): a scene of 184 bytes made the importer ask for 4.8 GB
- [73](bug-73-allowances.md): new hellos renew allowances, and old ticks triple a gate's searches (partly open)
- [74](bug-74-checks-that-were-weakened.md): checks that were weakened, or could not see what they claimed to
- [75](bug-75-building-on-a-pit.md): a barrier or zone on a pit sent bodies through each other
- [76](bug-76-newcomers.md): a newcomer's gate failed before they had a partner (partly open)
- [77](bug-77-drains.md): drains cost final ticks
- [78](bug-78-final-ticks-first.md): cues, or a dead partner's bill, held final ticks back
- [79](bug-79-busy-gates.md): busy gates made inputs miss their seal
- [80](bug-80-a-clock-that-is-slewed.md): a clock that was being slewed got a quarter of a shard's inputs refused
- [81](bug-81-a-sudden-overload.md): a sudden overload of a shard set off elections, and made ticks late (partly open)
- [82](bug-82-one-heavy-lot.md): one heavy lot closed no door
- [83](bug-83-a-download-costs-final-ticks.md): a download cost a third of all final ticks (partly open)
- [84](bug-84-the-ceiling.md): traffic passed the ceiling, or a lower budget
- [85](bug-85-the-worst-frame.md): the whole crowd's worst frame (partly open)
- [86](bug-86-bad-lines.md): final ticks on a line that turns bad (partly open)
- [87](bug-87-a-far-browser-is-slow-to-return.md): a far browser was not back within 2 s of its line (partly open)
- [88](bug-88-handshakes-hold-up-answers.md): strangers' handshakes held up honest answers
- [89](bug-89-reading-past-a-wait.md): one pull read a whole wait, on the thread that syncs
- [90](bug-90-large-crowds.md): large crowds have late ticks (open)
- [91](bug-91-small-bodies-are-drawn-full-grown.md): a small body was drawn larger than its solid
- [92](bug-92-stuck-in-a-pocket.md): a body could be left stuck in a pocket
- [93](bug-93-districts.md): districts held under 99% of some players' nearest
- [94](bug-94-islands-split-after-a-fault.md): islands were left split (partly open)
- [95](bug-95-slow-answers-after-a-restart.md): answers stayed slow after everything restarted
- [96](bug-96-the-schedule-restarts.md): the schedule restarts though no majority was lost (open)
- [97](bug-97-a-stopped-group-that-status-did-not-name.md): a group had stopped for lost entries, and neither `status` nor the remedy worked
- [98](bug-98-an-election-renews-the-stewards-burst.md): an election renewed the stewards' burst
- [99](bug-99-shut-out-after-an-overload.md): a player who knocked all through an overload was shut out after it
- [100](bug-100-answers-lost-between-upgrades.md): `upgrade` read one shard's entries for another's
- [101](bug-101-a-thin-line-plays-again-late.md): a far player on a thin line took over 2 s to play again
- [102](bug-102-a-copy-writes-to-the-store.md): a backup that was tried out wrote to production's store
- [103](bug-103-old-clients-ignored-the-fine-layer.md): a client of e83258b ignored the whole fine layer
- [104](bug-104-a-slow-gate-on-a-full-computer.md): a slow gate's players waited over 2 s when the other gates were short of cores
- [105](bug-105-a-late-cue-on-a-thin-line.md): a late cue on a thin line, after a change of gate
- [106](bug-106-another-venue-under-a-used-key.md): another venue under a used key was confirmed, and not made
- [107](bug-107-rot-that-status-did-not-tell.md): `status` said that all was well though history had rotted
- [108](bug-108-unread-cues.md): unread cues took memory without bound
- [109](bug-109-a-budget-after-a-wait.md): a budget is passed as the venue comes back from a wait
- [110](bug-110-ticks-that-were-never-sent.md): a gate without its lease said that it had sent ticks
- [111](bug-111-frames-are-missed-before-overload.md): provisional frames were missed before overload was declared
- [112](bug-112-an-input-shows-late-at-closing-time.md): an input takes over 100 ms to show in `closing-time.toml` (open)
- [113](bug-113-a-lost-last-answer.md): a far player left a sound gate when the answer to their last input was lost
- [114](bug-114-standing-in-passes-the-ceiling.md): a partner that stands in passed the ceiling
- [115](bug-115-catching-up-crawls.md): after a long outage, catching up crawled
- [116](bug-116-two-brimful-control-disks.md): two control disks that were full to the last byte stopped the venue at once, if the third replica led
- [117](bug-117-a-spectator-loses-cues.md): a spectator who resumed was never told the cues that they had missed
- [118](bug-118-upgrade-on-a-faulty-machine.md): `upgrade` on a machine that computes wrongly opened a wrong world, and `replay` passed it
- [119](bug-119-a-refusal-that-was-not-logged.md): a call that was refused with 409 or 412 was not recorded, and its retry took effect
- [120](bug-120-restore-and-a-bad-sector.md): one bad sector, and `restore` refused the whole store
- [121](bug-121-a-change-of-role.md): a player who showed a ticket for another role lost their body, and was then turned away
- [122](bug-122-shown-out-before-90-s.md): a player who was back after 87 to 90 s had lost their body
- [123](bug-123-an-ended-song-holds-for-good.md): a player who missed the cue that ended a song was told for good that it held
- [124](bug-124-who-says-nobody.md): `who` said that a body was nobody's when its questions were lost
- [125](bug-125-two-restores-in-one-folder.md): a second `restore` into one folder hid all later history behind the first one's opening
- [126](bug-126-claim-refuses-a-moved-cluster.md): `claim` refused a moved cluster its own store for good
- [127](bug-127-a-folders-stale-history.md): `replay`, `restore` and `prune` took a stale `DIR/history` for the cluster's store
- [128](bug-128-a-cut-off-replica-says-who-is-in.md): a control replica that was cut off went on telling gates who was in
- [129](bug-129-a-partner-checks-no-ticket.md): a partner became a player's gate whatever their ticket
- [130](bug-130-a-stale-hello.md): a gate that woke from a long pause took the body from a session that was playing
- [131](bug-131-an-outbox-writes-to-a-claimed-store.md): an archive emptied its outbox into another cluster's store
- [132](bug-132-a-stale-venue.md): an overtaken part left a client with the old venue for good
- [133](bug-133-csharp-takes-a-moved-cue-for-the-end.md): C# said that the session was over when a cue had moved
- [134](bug-134-the-importer-loses-in-silence.md): the importer dropped colliders and zones, and reshaped zones, and listed no problem
- [135](bug-135-a-set-list-ends-anothers-cue.md): stopping a set list ended a cue of the operator's
- [136](bug-136-rehearse-deletes-a-real-world.md): after `check`, `rehearse --out` deleted a real cluster's keys, disks and history
- [137](bug-137-a-rotten-opening.md): one rotten opening ended `prune` and `replay` for good
- [138](bug-138-a-repeated-search.md): a search under a used key had fresh results, and was not recorded
- [139](bug-139-the-console-removes-another-block.md): the console removed another block than the one that was picked
- [140](bug-140-late-inputs-are-held-through-a-wait.md): while the venue waited, a late input got no answer
- [141](bug-141-a-part-of-a-copy-stops-the-show.md): a part that was moved from a copy of the cluster stopped the live control group
- [142](bug-142-a-held-key-stands-still.md): a held key stood still for good, if the way down got quicker during an outage
- [143](bug-143-a-leave-at-the-door.md): TypeScript's `leave` resolved, and the body stayed in
- [144](bug-144-cues-with-no-true-answer.md): a spectator's cue never settled, and one before a leave failed though it was given
- [145](bug-145-a-take-over-that-is-run-again.md): `restore --take-over`, run again, said that lost ticks were whole, and revived a ticket key
- [146](bug-146-a-dead-session-overtakes.md): after an outage, a dead session's old hello took the body from the newer one
- [147](bug-147-one-cut-link.md): one cut link showed a gate's spectators out while they watched
- [148](bug-148-two-sound-gates-on-a-thin-line.md): two sound gates that cannot hear each other pass a low budget (partly open)
- [149](bug-149-status-and-a-store-that-is-away.md): `status` said that all was well though the bucket had gone
- [150](bug-150-restore-drops-one-of-two-keys.md): `restore` dropped one of two ticket keys that the world had gone on accepting
- [151](bug-151-out-of-reach-is-not-absent.md): what could not be read just then was taken for absent
- [152](bug-152-rot-in-a-checkpoints-mark.md): rot in a checkpoint's format byte stopped `replay`
- [153](bug-153-claim-says-restore-cannot.md): `claim` said that `restore` cannot go past a hole
- [154](bug-154-an-ended-session-is-forgotten.md): an ended session's seat went silent after 10 s
- [155](bug-155-a-third-cut-and-the-leader-stays.md): at the third cut of one link in a minute, a leader that could not hear a gate kept the lead
- [156](bug-156-a-silent-player-walks-on.md): after a shard has lost its majority, a silent player walked on for too long
- [157](bug-157-nodes-that-hear-no-shard.md): finality stood still while nodes on two machines heard no shard
- [158](bug-158-a-deposed-leader-welcomes.md): a deposed control leader welcomed a session that had ended
- [159](bug-159-two-endings.md): a session that had left was told another ending at another gate
- [160](bug-160-a-cue-that-was-never-had-moves.md): after `upgrade`, clients were told `cueMoved` of ended cues that they never had
- [161](bug-161-c-says-no-effect.md): the C header said that a refused input has no effect, though its intent is made again
- [162](bug-162-a-late-subscriber-has-no-venue.md): a TypeScript program that subscribed late never got the venue
- [163](bug-163-look-ups-on-a-low-budget.md): at 100 kbit, look-ups went unanswered while a large venue was fetched
- [164](bug-164-a-platform-beside-a-fence.md): the importer made a wall of a platform, and listed no problem
- [165](bug-165-restore-after-a-close-prune.md): after a close `prune`, `restore` forgot the answers from before the cut
- [166](bug-166-claim-joins-two-courses.md): `claim` gave a copy a store that held another course
- [167](bug-167-format-4-changed-under-its-number.md): `upgrade` called a world up to date that this program could not read
- [168](bug-168-a-frayed-gate.md): a gate lost its scenes just as its players changed partners
- [169](bug-169-up-takes-another-clusters-port.md): `up` took a port of another cluster's part that was down
- [170](bug-170-a-slow-director-shuts-the-doors.md): a leading director behind a slow line shut the doors of an idle venue
- [171](bug-171-a-follower-that-is-steadily-behind.md): one slow link to a control follower made every tick late
- [172](bug-172-a-song-is-silent-after-upgrade.md): after `upgrade`, a TypeScript client said that no song held while one did
- [173](bug-173-a-partner-refuses-the-ticket.md): a partner refused the ticket, and the client never asked for another
- [174](bug-174-no-crowd-on-100-kbit.md): on a budget of 100 kbit a player was sent none of the whole crowd
- [175](bug-175-a-cut-between-two-leaders.md): one cut link between the control leader and a shard's leader locked players out
- [176](bug-176-a-trial-takes-the-store-beside-the-file.md): a backup that was tried out with production's `cluster.toml` took over production's store
- [An overload that kept itself going](bug-an-overload-that-kept-itself-going.md), on a node with two lots
- [A cluster forked from itself](bug-a-cluster-forked-from-itself.md) after a power cut
- [The lead went to a machine that loses packets](bug-the-lead-went-to-a-lossy-machine.md)
- [177](bug-177-an-old-generation-writes-past-an-opening.md): after an abandoned `upgrade` the old generation archived past the new one's opening
- [178](bug-178-status-and-late-gates.md): `status` said that all was well while every tick was late at every gate
- [179](bug-179-spectators-at-a-gate-that-is-out-of-touch.md): spectators stayed at a gate that heard no final ticks
- [180](bug-180-restore-writes-the-plaza.md): `restore` into an empty folder wrote the Plaza as its venue
- [181](bug-181-four-small-answers.md): four small wrong answers of the operator's tools
- [182](bug-182-banned-after-an-unban.md): a player was told `Banned` after their unban had been confirmed
- [183](bug-183-prune-on-a-full-store.md): `prune` could not free a store that was full (partly open)
- [184](bug-184-an-archive-fills-its-own-disk.md): while no checkpoint was kept, an archive filled its own disk
- [185](bug-185-one-link-to-the-leading-director.md): a gate that could not hear the leading director named no partners
- [186](bug-186-a-power-cut-undoes-keys.md): a power cut just after `keys` or `restore` undid the last file that it wrote
- [187](bug-187-spectators-of-an-empty-venue.md): spectators of an empty venue changed gate every 0.6 s
- [188](bug-188-a-leave-on-being-turned-away.md): `leave()` rejected if it was called on the news of being turned away
- [189](bug-189-a-short-stop-of-the-clock.md): after a short stop of a far player's clock, their venue clock stayed wrong
- [190](bug-190-overlapping-solids.md): the importer put a floor inside solids that overlap
- [191](bug-191-no-venue-on-100-kbit.md): on 100 kbit a busy player was not told of a new barrier
- [192](bug-192-an-invitation-loses-a-large-number.md): the page dropped an invitation's friend if their number was 2^53 or more, or 0
- [193](bug-193-the-audit-and-a-twins-answer.md): the audit's checker crashed when a session got the answer to its twin's question
- [194](bug-194-far-inputs-while-a-gate-fails.md): far players on lossy lines lost too many inputs while their gate failed (partly open)
- [195](bug-195-a-whole-crowd-that-moshes.md): a crowd that all moshes was drawn too far out
- [196](bug-196-stale-ticks-in-fits.md): a crawling gate kept its players while its stale ticks came in fits
- [197](bug-197-a-barrier-that-stayed.md): a client kept a barrier that had been taken away
- [198](bug-198-status-and-a-shard-without-room.md): `status` said that all was well while a shard took no inputs for lack of room
- [199](bug-199-a-refused-call-took-effect.md): a steward's call was refused with 401 and had taken effect, if they were dismissed just after it
- [200](bug-200-the-door-of-another-world.md): a fan who had waited at the door of one world had every input refused in the next
- [201](bug-201-the-consoles-search-stops-at-50.md): the console's search stopped at 50 players, and did not say so
- [202](bug-202-three-small-faults-of-the-tools.md): three small faults of the operator's tools
- [203](bug-203-a-first-step-lapses-at-once.md): a far player's first step after a quiet was ended at once, though they were heard
- [204](bug-204-clocks-that-are-just-behind.md): `status` exited 0 while every fresh ticket was refused, if the clocks were 4 to 60 s behind
- [205](bug-205-a-director-on-a-lossy-machine.md): a director on a machine that loses packets kept taking the lead, and ticks were late
- [206](bug-206-a-fan-at-the-door-and-good-tickets.md): a fan who waited at the door was ended with `BadTicket`, though every new ticket was good
- [207](bug-207-held-keys-and-a-quick-upgrade.md): after a quick `upgrade`, every held key stood still
- [208](bug-208-a-prune-during-an-upgrade.md): a `prune` during an `upgrade` left a history with a hole
- [209](bug-209-upgrade-and-links-and-owners.md): `upgrade` moved linked disks into the folder, and gave the folders to whoever ran it
- [210](bug-210-calls-past-a-hole.md): `replay --calls` listed no call past a lost file
- [211](bug-211-up-on-every-interface.md): after `up --listen 0.0.0.0`, players on other computers had no partner
- [212](bug-212-cues-after-the-clock-went-back.md): a performer's cues get no verdict after the venue's clock has gone back
- [213](bug-213-a-song-is-fetched-once.md): one failed fetch left a player without the whole song
- [214](bug-214-up-just-after-a-kill.md): `up` was refused if it was started just after `kill -9`
- [215](bug-215-a-wait-that-is-made-up.md): after a wait that was made up, answers were forgotten too soon
- [216](bug-216-slow-control-disks.md): slow disks under most control replicas make ticks late
- [217](bug-217-a-performer-who-cannot-leave.md): a far performer who went on giving cues never left
- [218](bug-218-staged-for-good.md): a kill at the edge of a change left its staged folder for good
- [219](bug-219-change-and-an-only-gate.md): `change` failed half way on a cluster of one gate, and then said that all was done
- [220](bug-220-a-stop-that-was-not-so-long.md): `change` overstated the stop when a machine hung
- [226](bug-226-an-empty-venue-stays-shut.md): a venue that emptied in overload never opened again
- [227](bug-227-no-room-for-a-welcome.md): on a low budget, no welcome fitted after a change of gate
- [228](bug-228-a-gate-that-knows-too-soon.md): a new world's leader panicked if a gate heard of the opening first
- [229](bug-229-the-feed-after-a-restore-or-a-prune.md): the feed lost events after a restore from an old backup, or a prune of one copy
- [230](bug-230-the-queue-and-a-clock-that-went-back.md): newcomers went before the whole queue after the venue's clock had gone back
- [231](bug-231-cues-that-the-rules-never-got.md): confirmed cues were never given to a show's rules
- [232](bug-232-the-last-modules-sums.md): a new module of rules took the last one's sums for its own
- [233](bug-233-the-queues-places.md): `QueueFull` from an empty queue, and places given in an outage
- [A dropped key](bug-a-dropped-key-ends-the-cover.md): a change of gate then ended the partner's cover (partly open)
- [A sudden download](bug-a-sudden-download-costs-inputs.md): seconds of queue at once cost inputs
- [A path that narrows](bug-a-path-that-narrows.md): final ticks never come once long datagrams are dropped
- [record-1 and record-2](bug-record-1-a-ticket-renewed-in-the-queue.md): a player whose ticket was renewed in the queue was passed over, or shown out
- [record-3](bug-record-3-cues-for-halted-rules.md): the docs did not say that halted rules miss cues
- [240](bug-240-the-broadcast-skips-what-history-has.md): the broadcast left out time that history still had
- [241](bug-241-an-index-from-under-a-mount-point.md): an index from under a mount point could still replace the share's
- [242](bug-242-a-long-history-starves-the-feed.md): with a long history a new reader of the feed got 503 for ever, and starved the others
- [243](bug-243-a-console-gives-the-feeds-gap-as-text.md): a console gave the feed's 410 as plain text
- [244](bug-244-a-prune-hides-a-restore-from-the-feed.md): a prune hid a restore from a reader of the feed
- [245](bug-245-an-id-that-looks-like-a-number.md): a friend whose id has 20 digits and begins with 173 could not be named by id
- [G2](bug-g2-a-backlog-never-answered.md): after an outage, a game that acts in every frame never got its answers
- [G3 and G4, and two of G6](bug-g3-calls-that-never-settled.md): joins that never settled, and renewals
- [G5](bug-g5-unbans-make-bans-fail.md): one steward's unbans made another's bans fail
- [G6](bug-g6-small-wrong-answers.md): a cue's numbers were changed, and a name was not found
- [G7 and G8](bug-g7-cues-and-a-clock-that-runs-on.md): TypeScript lost cues to a clock that had run on
- [H1, N6, N1 and Q3](bug-h1-between-two-bodies.md): a player who changed role was not treated as one who is inside
- [L1](bug-l1-prune-with-a-clock-ahead.md): in a bucket, `prune` deleted new history if its machine's clock was ahead
- [L2](bug-l2-a-held-up-unban.md): a held-up unban undid a ban that was confirmed after it
- [L3](bug-l3-one-commit-point.md): `upgrade` undid a write that then landed; and `restore` had no one commit point
- [L8](bug-l8-a-clock-in-1970.md): a machine whose clock said 1970 could not come back
- [M1](bug-m1-ticks-shown-twice.md): after `restore`, final ticks came again with another state
- [M2, M8 and U10](bug-m2-m8-a-stolen-key-comes-back.md): `restore` brought back a stolen ticket key
- [M3](bug-m3-input-numbers-used-twice.md): after a second `restore`, a lost input got no answer, or another's
- [M4](bug-m4-restore-leaves-a-segment-out.md): `restore` called history whole, and left its last segment out of the copy
- [M5](bug-m5-upgrade-deletes-scratch.md): `upgrade` deleted the operator's folder called `scratch`
- [M6 and M7](bug-m6-m7-running-parts-stamp-new-folders.md): parts that ran beside `upgrade` or `restore` spoilt the new folders
- [M9 and U20](bug-m9-an-upgrade-away-from-the-store.md): `upgrade` took a folder for the store, and a failed lock for a lock
- [N2 and N3](bug-n2-landings.md): a joiner landed outside their empty area, on a tower, or never
- [N4](bug-n4-resuming-undoes-a-cue.md): resuming a set list undid what the operator had done before the pause
- [N5](bug-n5-a-sliver-of-a-zone.md): after a sliver of a zone, the venue could not be edited and a restored world did not start
- [OPS-5](bug-ops-5-the-gate-that-was-never-dialled.md): clients never dialled the one gate that was left
- [OPS-6](bug-ops-6-what-status-could-not-know.md): `status` guessed at bodies, and was content while no gate could be reached
- [Q10](bug-q10-ready-with-a-disk-that-hangs.md): a replica whose syncs hung said that it was ready
- [Q2](bug-q2-old-inputs-after-an-outage.md): after an outage, inputs that were seconds old were accepted
- [Q4 and Q5](bug-q4-q5-a-trials-copy.md): a trial's copy took the real store, and its log was taken for the real one
- [Deleted drafts](bug-deleted-drafts-come-back.md) of `upgrade` and `restore` came back after a power cut
- [Q6, L6, L7 and L10](bug-q6-a-proxy-answers-for-the-store.md): answers from S3 that were misread
- [Q7 and U25](bug-q7-a-short-list-of-calls.md): `replay --calls` exited 0 with a short list
- [Q9](bug-q9-up-overwrites-hosts.md): `up` wrote loopback over the hosts of a cluster's file
- [R1 and R8](bug-r1-a-backup-is-pruned-by-anothers-cut.md): `prune` deleted a backup's new history, and `replay --calls` left its calls out
- [R11, Q1, U1 and M10](bug-r11-a-relative-store.md): a store on each machine
- [R2, R10 and L9](bug-r2-stores-in-folders.md): stores on a hung share, of another user, and in an image
- [R3 (also L4 and G1)](bug-r3-sigpipe-ends-a-game.md): a gate's death ended games that use the C library
- [R4 and H2](bug-r4-two-tabs-at-one-gate.md): two tabs of one player fought for one place at a gate
- [R5 and L5](bug-r5-setcap.md): after `setcap`, gates and replicas started themselves for ever
- [R6](bug-r6-a-stray-file-in-a-log.md): a stray `._*.raftlog` had every sound log set aside
- [R7, U2 and Q8](bug-r7-an-empty-venue.md): a venue that was empty, stale or in another encoding was confirmed
- [operator-1](bug-operator-1-a-repair-with-no-replica.md): the parts that `repair` gave to a machine with no replica were refused for ever
- [operator-2](bug-operator-2-a-move-outlives-its-part.md): `change` put a new part where an earlier one of its name had been moved
- [operator-3](bug-operator-3-no-spare-for-a-lone-archive.md): no spare took over an archive whose machine had no replica
- [operator-8](bug-operator-8-a-restore-after-a-repair.md): a world that was restored after a `repair` never started
- [operator-11](bug-operator-11-an-expired-copy-stops-repair.md): an expired copy of the gates' certificate stopped `repair` half way
- [R9 and R12](bug-r9-r12-output-that-is-held-or-lost.md): output that was held stopped `up`, and output that was lost aborted a command
- [record-2](bug-record-2-a-reward-is-no-style.md): a reload with another reward took the player's body
- [SDK-1](bug-sdk-1-two-words-in-one-tick.md): words that were accepted were never heard
- [A leave](bug-a-leave-that-never-ended.md): it never ended while no gate could be reached
- [A ban at a switch](bug-a-ban-as-a-switch-begins.md): the player's first input was answered `TooOldToTell`
- [The last ticks before a switch](bug-the-last-ticks-before-a-switch.md) never reach players (open)
- [sdk-3](bug-sdk-3-a-body-after-leaving-the-queue.md): a player who had left the queue was given a body
- [SDK-3, the clients' half](bug-sdk-3-a-leave-from-the-queue.md): a player who had left the queue was given a body
- [sdk-5 and sdk-6](bug-sdk-5-the-broadcast-after-a-fault.md): the broadcast after a restart, and after a lost mount
- [U11](bug-u11-up-gives-anybody-a-ticket.md): `up` gave anybody on its computer any ticket
- [U17 and U44](bug-u17-u44-calls-of-e83258b.md): around an upgrade from e83258b a retry acted twice, and an ended cue held again
- [A loan](bug-upgrade-ignores-a-loan.md): `upgrade` ignored that of a `claim` that was killed
- [An empty `operator.token`](bug-an-empty-operators-token.md) made anybody the operator
- [`change`'s checks](bug-what-a-change-did-not-check.md) let history, a spare and the last sim node go
- [An emptied broadcast](bug-an-emptied-broadcasts-index.md) got its old index back
- [A cut-off director](bug-change-asks-a-cut-off-director.md) made `change` blame the store
- [One part that could not start](bug-one-part-ends-its-machine.md) ended its machine's replicas
- [A spare and a mount point](bug-a-spare-and-a-mount-point.md): it could not set its old folder aside
- [A late repair](bug-a-late-repair-stops-the-show.md) shut out replicas that their groups needed
- [A machine that dies after a switch's vote](bug-a-machine-dies-after-the-vote.md) made the venue wait
- [`change` split its own vote](bug-a-split-vote.md) when a machine died
- [The probe](bug-the-probe-and-a-wrong-certificate.md) was served where no player could connect
- [The feed and a faulty bucket](bug-the-feed-and-damaged-reads.md): null players, and endless empty pages
- [A gate that is cut from a lot's owner](bug-a-gate-without-provisional-scenes.md): it kept its players, with no provisional state
- [A zone's empty on a balcony](bug-a-zone-through-its-floor.md): it closed the floor below
- [The probe](bug-the-probe-and-blocked-tcp.md) passed with TCP blocked
- [`venue import`](bug-an-import-over-its-scene.md) wrote over the scene
- [Slips in typed files](bug-slips-in-typed-files.md) and arguments went untold
- [U26](bug-u26-a-lease-outlasts-a-suspend.md): a gate's lease on bans and keys outlasted a suspend
- [A paced queue](bug-a-paced-queue-passed-for-overload.md) passed for overload
- [U46](bug-u46-refusals-shut-a-player-out.md): a player who had been refused too often got no answer, and stayed shut out
- [A timely input](bug-a-drain-that-was-a-kill.md) was refused in a calm simulated show
- [U50 to U53](bug-u50-u53-what-check-waived.md): `check` waived more than the promises do
- [Harmless faults](bug-check-waived-for-harmless-faults.md): `check` took wrong clocks for a lost majority
- [Part of the evidence](bug-check-on-part-of-the-evidence.md): `check` passed a run that lacked a part's record
- [Old word of overload](bug-whose-word-of-overload.md): `check` believed it
- [L3](bug-l3-stamps-too-far-ahead.md): a far player stamps over three ticks ahead at a gate that stalls
- [Islands](bug-islands-in-a-thick-crowd.md): in a thick crowd they had newcomers on other nodes (partly open)
- [As many lots as nodes](bug-as-many-lots-as-nodes.md): the doors stayed shut after a fault
- [A power cut could undo `prune`'s steps out of order](bug-prune-did-not-sync.md)
- [A far part](bug-a-far-part-never-learns-the-time.md) never learnt the time
- [Two floors](bug-two-floors-counted-as-one.md): landings and arms took them for one, and a ceiling kept a body in a block
- [A joiner landed on another floor than their friend](bug-beside-a-friend-upstairs.md)
- [W1 and W2](bug-w1-w2-changes-that-failed-now-and-then.md): two stories of `change` failed in one run of CI
- [A switch reset every body's trail](bug-a-switch-resets-the-trail.md)
- [W4](bug-w4-a-takeover-that-never-came.md): a busy connection could stay on quinn for good
- [A double could outlive `prune`](bug-a-double-outlives-a-prune.md)
- [clients-1, and 3 to 7](bug-clients-1-the-console-and-the-page.md): the console's Undo made a deck solid, and other faults of the console and the page
- [clients-2](bug-clients-2-a-c-game-cannot-leave-the-queue.md): a C game could not leave the queue
- [An intent outlasted its 2 s after an election](bug-an-intent-outlasts-an-election.md): and the verdicts that a slow computer could turn
- [A gate went on naming a body that had left](bug-a-gate-names-a-leaver.md)
- [W5](bug-w5-the-consoles-map-jumps.md): the console's map jumped under the pointer, and other things that it showed were not so
- [The console showed a tick as sealed before its window had closed](bug-a-tick-sealed-too-soon.md)
- [Change](bug-what-a-change-left-behind.md): what a change undid, or left behind
- [A switch aged the endings of sessions](bug-a-switch-ages-endings.md)
- [ops-5](bug-ops-5-an-empty-copy-seemed-whole.md): `status` was well while a replaced disk had no history
- [ops-1, 2, 3 and 6](bug-ops-1-what-a-moved-part-was-made-from.md): a moved part got old settings, an old folder or an old layout
- [ops-4](bug-ops-4-a-second-rehearsals-broadcast.md): a second rehearsal kept the first one's broadcast
- [A false 404 cost the broadcast's index its earlier shows](bug-a-false-404-for-the-index.md)
- [A moved part that was given a higher port was shut out](bug-a-moved-part-at-a-higher-port.md)
- [A thin link](bug-thin-link-to-the-store.md): after an outage, history never caught up
- [`restore` and `replay` took a store that had lost its end for whole](bug-a-store-that-lost-its-end.md)
- [A run of cues](bug-a-run-of-cues-strobes.md): it made the page strobe
- [`status`'s last line](bug-the-last-line-of-status.md): it was no longer the summary
- [A cancelled join](bug-a-cancelled-join-and-late-renewals.md): it went on to join, and renewals were late
- [Undo and a riser](bug-undo-and-a-riser.md): the band was left in the pit
- [Undo and floors](bug-undo-goes-by-floors.md): it moved people who had not fallen from the block
- [A failed sync aborted `restore` and `upgrade`](bug-a-failed-sync-aborts-the-tools.md)
- [The demo's set list](bug-the-demo-takes-the-show-back.md): it came back after an operator's own, and replaced their rules
- [The feed never told of a gap in a store that is slow to list](bug-a-gap-in-a-slow-store.md)
- [The feed took a cursor of one restore for one of another](bug-a-cursor-of-another-restore.md)
- [Pasted characters in TOML](bug-pasted-characters-in-toml.md): the complaint did not name them
- [Pruned history came back when another archive took over](bug-pruned-history-comes-back.md)
- [A name in the address](bug-a-name-in-the-address.md): an unseen character kept the visitor out
- [A leave that joined, renewals that lagged, and names that were looked up once](bug-sdk-leaves-renewals-and-names.md)
- [A ticket that a cache gave back ended the session](bug-a-cached-ticket-ends-the-session.md)
- [An upgraded cluster forked its history from itself](bug-an-upgrade-forks-from-itself.md): files were left in an old outbox
- [A prune could not pass a hole](bug-a-prune-stops-at-a-hole.md)
- [A performer kept their place in a full house as a fan](bug-a-performer-returns-as-a-fan.md)
- [Samples that went nowhere, and bodies that outlived their client](bug-samples-that-went-nowhere.md)
- [An id that was copied from `operate` named another player](bug-an-escaped-id-was-another.md)
- [The concert's test waited at a shut door](bug-the-concert-test-at-a-shut-door.md)
- [A leader's stall was taken for a slow machine](bug-a-stall-taken-for-a-slow-leader.md), and cost most of its inputs

### Since af424dcd

- [R8, R10 and N13: buckets that answer otherwise than S3](bug-a-bucket-that-differs-from-s3.md)
- [A change "with no stop" stopped the show, or undid a revocation (TO2, TO3, TO4, TO7, U10)](bug-a-change-with-no-stop-stops-the-show.md)
- [N1: a clean stop left the last inputs and bans out of the store](bug-a-clean-stop-leaves-ticks-unstored.md)
- [A full disk or a damaged ledger took a machine down (N5, N6)](bug-a-disk-fault-in-a-change-ends-a-machine.md)
- [L2 to L4: the doors, when ground is full](bug-a-full-area-shut-the-doors.md)
- [A held thread grew a gate without bound (N4)](bug-a-held-thread-grew-a-gate.md)
- [TC5: a folder that had lost its stamp was taken for one of the first format](bug-a-lost-stamp-is-taken-for-the-first-format.md)
- [A partner kept an old budget (G1)](bug-a-partner-kept-an-old-budget.md)
- [A partner said `ShownOut` to a session that was then welcomed](bug-a-partner-said-shown-out.md)
- [Seven shards turned home shards off (U8, Y1)](bug-a-prime-number-of-shards.md)
- [M9 and R9: `replay` and `restore` called a sound store damaged](bug-a-reader-beside-pruning.md)
- [After a takeover, a refused input kept the old session's intent alive](bug-a-refusal-kept-an-old-intent-alive.md)
- [N7, J27 and U4: a renewed ticket did not reach the log](bug-a-renewal-did-not-reach-the-log.md)
- [A seat took another ticket (V1, V2, V4)](bug-a-seat-took-another-ticket.md)
- [A stranger could fill a gate's log](bug-a-stranger-filled-the-log.md)
- [W3: a switch erased jumps, emotes and surfing](bug-a-switch-erased-jumps.md)
- [N2: a trial from snapshots deleted the real history](bug-a-trial-prunes-the-real-store.md)
- [A viewer's token read the world's key (V3)](bug-a-viewer-read-the-worlds-key.md)
- [With two archives away, restarts froze the show, and then it stopped (A1, J19, E5)](bug-a1-restarts-freeze-the-show.md)
- [An unfinished switch outlived a restore, and two parts on one port passed every check (TO1, TO6)](bug-an-unfinished-switch-outlives-a-restore.md)
- [BG1: on a low budget, the same streams were always lost](bug-bg1-the-same-stream-always-lost.md)
- [Bots took over real players (U9)](bug-bots-took-real-players.md)
- [Lanes caught up slowly on a lossy network (seed 2006124)](bug-catching-up-on-a-lossy-network.md)
- [Checks that had been eased](bug-checks-that-were-eased.md)
- [The importer made "decoration" solid, and drew "colliders"](bug-decorations-were-solid.md)
- [U13: a body outstayed its 90 s whenever the lead moved](bug-each-leader-counted-absence-afresh.md)
- [G2 and G4: cues were lost while a player was cut off, and late after a switch](bug-g2-g4-cues-lost-and-late.md)
- [G3, TK5 and J15: old cues told as new, and a friend's wrong number](bug-g3-tk5-j15-typescript.md)
- [G5, R11 and R12: the view jumped, glided, and kept the last venue](bug-g5-r11-r12-the-view.md)
- [G6: after a switch, near players stamped ahead](bug-g6-stamps-ahead-after-a-switch.md)
- [H6, H7, W8, J28 and H9: who counts as being inside](bug-insiders-taken-for-newcomers.md)
- [Joiners landed beside a turned zone](bug-joiners-landed-beside-a-turned-zone.md)
- [J12, J22 and a cancelled join](bug-joins-and-takeovers-at-the-wrong-time.md)
- [One crowded tick stopped the history for good (L1)](bug-l1-a-crowded-tick-stops-the-history.md)
- [Layouts cut players off, or were refused for no reason (M3, M5, U7, U11, U14)](bug-layouts-that-cut-players-off.md)
- [Thousands of open zones made ticks late, and a deep block kept its bodies](bug-many-zones-and-a-deep-block.md)
- [Four replicas of five went on without acknowledged inputs (N3, N3b)](bug-n3-four-go-on-without-inputs.md)
- [Old moves to spares stopped a resized or restored show (M1, M7)](bug-old-moves-outlive-their-generation.md)
- [N9: one archive's old file switched the broadcast off](bug-one-archive-switches-the-broadcast-off.md)
- [One part's mistake could end many others](bug-one-fault-ends-many-parts.md)
- [M6: after `prune`, one rotten byte cost the whole backup](bug-prune-leaves-one-checkpoint.md)
- [M4 and R7: `when_full = "prune"` made no room](bug-pruning-for-room-sticks.md)
- [A replaced certificate or ticket key was still used (M8, U1)](bug-replaced-keys-come-back.md)
- [TO8: `restore` counted the copy that a moved archive had left behind](bug-restore-counts-leftover-copies.md)
- [Rewards and cues missed a show's rules, or came twice](bug-rewards-and-cues-missed-the-rules.md)
- [Samples came late, were lost, or were refused (H8, N8, U5)](bug-samples-late-lost-or-refused.md)
- [Lost scenery, a page in the wrong folder, and a gate that ended with its shell (U2, U12, J35)](bug-small-slips-of-init-and-run.md)
- [`status` offered `--no-disk-is-old` to a cluster that was only starting (W7, J4)](bug-status-advises-a-repair-that-can-lose-data.md)
- [A gate kept a later clock, and every input was refused (TC2)](bug-tc2-a-gate-keeps-a-later-clock.md)
- [The doors shut again as they opened](bug-the-doors-shut-again-as-they-open.md)
- [U6: the feed named another cluster than clients did](bug-the-feed-names-another-cluster.md)
- [H1, H5 and M10: the feed, with a copy of the history empty or away](bug-the-feed-of-a-copy-that-is-filling.md)
- [What `init` wrote for Kubernetes could not be deployed (R1, R2, R3, R5, J30)](bug-the-manifests-could-not-be-deployed.md)
- [Under its own units a cluster stored no history, and its memory was not protected (R4, U3, R6)](bug-the-units-could-not-write-the-store.md)
- [TK3: a reload spent the allowance for missed ticks](bug-tk3-a-reload-spent-the-allowance.md)
- [TK4 and TK8: a large venue passed a budget of 0, and each change froze every client](bug-tk4-tk8-fetching-a-large-venue.md)
- [TK7: two orders to go off air added up to being on air](bug-tk7-off-air-twice-was-on-air.md)
- [M2: `upgrade` took the folders that the last upgrade had left behind](bug-upgrade-takes-leftover-folders.md)
- [W4, W5, W6 and J16: the native libraries gave false statuses, and dropped cues in silence](bug-w4-w5-w6-j16-native-clients.md)
- [Z4 to Z11 and Z13: the console says what is not so](bug-z-the-console-says-what-is-not-so.md)
- [Z1 to Z3, Z12, Z14 and Z15: the page says what is not so, or hides its own controls](bug-z-the-page-says-what-is-not-so.md)
- [BK1 and BK4: a part that could not check held up the one that was sound](bug-bk1-bk4-a-part-that-cannot-check.md)
- [TK2: a part's log file had no bound](bug-a-log-file-had-no-bound.md)
- [A newcomer hung up on a gate that was serving them (Y2)](bug-a-newcomer-hangs-up-on-a-gate-that-serves.md)
- [`restore` took a longer branch's end for a loss in the branch that it was asked for](bug-a-note-of-another-branch.md)
- [Old moves counted after a restore with a slow clock](bug-a-restore-behind-the-last-switch.md)
- [A restore of a small, idle crowd went back up to a minute](bug-a-restore-of-an-idle-crowd.md)
- [Machines that were stopped in turn left the last inputs out of the store](bug-a-stop-in-turn-leaves-ticks-unstored.md)
- [A stray message about the body before last threw a player out](bug-a-stray-leave-threw-a-player-out.md)
- [The doors stay shut after most sim nodes were lost](bug-doors-after-lost-nodes.md)
- [Each of a player's gates left a tick to the other](bug-each-gate-left-a-tick-to-the-other.md)
- [Ticks stayed late for seconds, on machines that were mostly idle](bug-lanes-crowded-onto-half-the-machines.md)
- [A gate left no room for a partner that it had replaced](bug-room-for-a-replaced-partner.md)
- [A far newcomer whose gate stalled did not stamp ahead](bug-a-far-newcomer-behind-a-stall.md)
- [With 64 cues open, the operator could not go off air](bug-a-full-sheet-keeps-the-show-on-air.md)
- [The bots counted a tick as skipped that a relay still held](bug-a-leavers-tick-counted-as-skipped.md)
- [A partner had no room for a long cue](bug-a-partner-has-no-room-for-a-cue.md)
- [A partner that once failed to send a tick never covered that player again](bug-a-partner-that-never-covers-again.md)
- [In C, a renewal in the queue was put off](bug-a-renewal-in-the-queue-is-put-off.md)
- [A program that restarted just after a restore was told the lost seconds' cues again](bug-a-restarted-program-forgets-its-cues.md)
- [The console's Stop ended a set list that was started while its call was on the way](bug-a-stop-ends-the-next-set-list.md)
- [After a switch, a set list put the broadcast back on air](bug-a-switch-goes-back-on-air.md)
- [BC1: a replica on a slow line never got a long snapshot](bug-bc1-a-snapshot-that-never-comes.md)
- [Every gate called its roll at once](bug-every-gate-called-its-roll-at-once.md)
- [In a browser that refuses storage, the page did not join](bug-no-storage-no-page.md)
- [One stall shrank a thread's slices for good](bug-one-stall-shrinks-slices-for-good.md)
- [SC2: an honest client passed its allowance of messages](bug-sc2-an-honest-client-is-slowed-down.md)
- [A clean stop of a venue that waits left its last inputs unstored (SL1)](bug-sl1-a-waiting-venue-is-stopped.md)
- [A ban that was confirmed while the venue waited was undone by `restore` (SL4)](bug-sl4-a-ban-while-the-venue-waits.md)
- [SR1: elections kept the last director, or the last archive, from ever being believed](bug-sr1-elections-starve-the-last-director.md)
- [Stale pulls kept a replica behind](bug-stale-pulls-keep-a-replica-behind.md)
- [`status` said nothing of a standby without its store, or of directors that differ](bug-status-was-silent-on-two-faults.md)
- [The first tick after a switch waited for the director to settle](bug-the-first-tick-after-a-switch.md)
- [Three commands did harm that nobody had asked for](bug-three-commands-did-harm-unasked.md)
- [Godot's tall newcomers, a bad set list's exit code, and SC7](bug-three-small-ones-in-libraries-and-commands.md)
- [Y3: a replica that came back cost timely inputs](bug-y3-healing-refuses-inputs.md)
- [Y9: islands that fit a node were cut for their time (partly open)](bug-y9-dear-islands-were-cut.md)
- [A follower whose disk is full passes no inputs round a cut link (open)](bug-a-full-follower-passes-nothing-on.md)
- [Leads that nobody has followed](leads.md)
