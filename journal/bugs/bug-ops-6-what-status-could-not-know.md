# Bug OPS-6: `status` guessed at bodies, and was content while no gate could be reached

**Who found it.** Independent tests of the operator's tools, and of running the venue as a service.

## The count of bodies

While no director answered, `status` added up what the sim nodes that answered had lately owned. That lacks the bodies of a node that is silent, and has some twice around a handoff. Its summary said "no tick is final yet", of a world with thousands.

**Fix.** Only a director knows a final tick, so without one the count is `null`, and the summary says that no director tells of one.
The test is the last line of `the_venue_has_the_bodies_of_its_last_final_tick_however_long_ago_that_was`.

## Gates behind a firewall

With every gate's public port blocked for 75 s, no alert fired and `status` exited 0. [The probe](../seeing-trouble.md) mended the alerts, but `status` went only by what gates say of themselves.

**Fix.** If nothing else is wrong and no gate has a player, `status` connects to each public address. If none takes that, the players' client offers a ticket that is none, in case only TCP is blocked. If nothing refuses it, that is a problem.
The test is `status_says_so_if_no_gate_can_be_reached`.

**Not chosen.** Knocking always: a computer inside the network may have no way to the public addresses, and players who are in prove more. A real join needs the ticket key.

**Cost.** On such a computer `status` exits 1 while the venue is empty, and says why. That takes 6 s, or longer if a name has several addresses.

## Dead archives

With two or all three archives dead for 75 s, `status` exited 0. It spoke of a stale checkpoint only once finality had failed, which takes 20 minutes, and of stale history only while an archive ran.
Now it is a problem once most archives are away and no checkpoint has been kept for 10 s. The test is `the_loss_of_most_archives_is_a_problem_though_ticks_are_still_final`.

## Found with these, and mended before

| Was | Is shown mended by |
|---|---|
| No metric or warning of a slow disk or a lossy link | `status_names_a_slow_disk_and_a_slow_link_and_the_metrics_show_them` |
| Only the first certificate of `authority.pem` was trusted | `every_authority_in_the_file_is_trusted_and_the_one_whose_key_is_there_signs` |
| `upgrade` called folders of three replicas up to date for a file of five | `whatever_would_keep_a_part_from_starting_is_told_by_upgrade` |
