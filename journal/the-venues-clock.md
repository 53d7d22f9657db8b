# The venue's clock

Ticks are sealed by the clock, and a seal cannot be undone. So one wrong clock must not move the venue's.

The plan was for every process to take the median of the three control replicas' wall clocks. On paper that fails twice.
With one replica away, there is no median of the other two. And a scenario may skew two replicas, or `all`: a jump of
half a second forward seals fifteen ticks early, and one backward makes every tick late until it has been slept off. We
did not build it.

**Wall clocks now set the venue's clock only when no control replica has it.** From then on the replicas agree among
themselves, carry it on their monotonic clocks, and let the median wall clock steer it by 200 parts in a million, about
twice the drift of a poor crystal. Everyone else follows the median of the replicas' venue clocks. A real-process test skews
every part by 800 ms, and a rehearsal with two of three control replicas 5 s off had no late tick from it.

The price: a cluster that starts with a wrong majority stays wrong for long, at 17 s a day. That matters only to the expiry
of tickets.

## An answer is a span

The time in an answer was read between question and answer. A clock inside that span is left alone, and one outside is
moved to the edge. So a pause or a slow answer makes a wide span, which moves nothing, and no filter is needed.

The simulated tests caught two wrong guesses:

- Clocks drift to the edge of the span and sit there, and that adds up from replica to follower. With 1 ms each way, five
  clocks were more than the 2 ms apart that the test allows. Taking half the quickest round trip off each end, as NTP
  assumes, brought them inside it.
- With spans that narrow, steering in steps stopped working: each replica was pulled back to what its peers had said a
  second before, and 300 s after all wall clocks had moved by 20 ms the venue's was still more than 3 ms off. Steering is now a rate,
  and a replica assumes that its peers' answers have moved at that rate too.

A third came from restarting 416 processes at once on a busy computer, after which one run had inputs accepted past their
window. A new clock took the *earliest* time that agreed with its first answer, and first answers are slow. Two control replicas
that start behind outvote the one that is right, and steering then takes minutes to mend it. A test with slow first answers
showed this; that run's record was not kept, so it is the likely cause and not a proven one. A process now starts from its own
wall clock if that lies inside the span.

## When the keepers all restart

We had not thought it through, and [the simulator](hunting-with-the-simulator.md) showed it. Keepers that restart with
wall clocks an hour behind the venue's set it an hour back. Then the next tick was due in an hour, and every process that
had survived was an hour ahead, and losing a tenth would have taken it ten.

Now the schedule restarts if it lies in the future, and a keeper takes the time of any asker who is ahead. That alone would
let one leaping monotonic clock drag the venue along, so each *setting* from the wall clocks has a name, and only the time
of another setting can win.

At first the keeper took the asker's name with its time. Seed 287 showed why not: the first question to arrive had been
three seconds on its way. The keepers were then three seconds behind everyone under the same name, so nobody could put
them right, and the others took half a minute to fall back. What a keeper takes from a question is now a new setting.

## Wall clocks that were wrong at a cold start

With every wall clock two days ahead at a cold start, the venue's clock was too, and it stayed so through a restart of each part in turn: any process
that still had it taught it to the rest. Tickets were judged by it, so nobody got in until everything was stopped at once, and nothing warned.

| Cure | For | Against |
|---|---|---|
| Set the venue's clock back, while it runs or in a rolling restart | It would tell the date again | Every part relies on a clock that never runs backwards. While some had each setting, their inputs would be refused and their seals disagree |
| **Judge tickets by the keepers' wall clocks, and leave the venue's clock alone** | No restart, and no tick is touched. Every process already hears those clocks each second | The venue's clock stays wrong until the next cold start. A majority of wall clocks that step during a show now refuses joins, where before it did nothing |

Only the second was built. Tickets are the one thing that is dated by the world outside, and of the two clocks the wall clocks are the ones that an operator can mend.
Nothing inside can know that all machines are wrong together, so the alarm is raised from outside: `status` and Prometheus compare with their own clocks.
