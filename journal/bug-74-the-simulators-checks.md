# Bug 74: what the simulator did not check at the gates

| Check | Was | Is |
|---|---|---|
| Ticks sent twice | Since d50e636 only another gate's copy counted | `in_a_calm_show_no_partner_sends_anything` also counts what one gate repeats unasked |
| The ceiling | Since 61a1909 it was tried only at a budget of 200 kbit/s | 600 players are played at 300 too, with estranged partners and after an outage |
| Lapses | Judged only in a calm, and only by inputs | By every packet that a sound gate reads, under single faults and in stories. A vanished player's intent must end in any show |
| Final scenes | Only each view was judged | Each scene must hold the true nearest, and equal its other copies |
| A stalled gate | 1% of the inputs that reached it might be refused | The guard holds too: 0.1% of all that were in their window |

On the old code the checks of scenes and of lapses fail, by [bug 1](bug-01-torn-final-scenes.md) and [bug 12](bug-12-heard-without-a-seat.md).

**The last one found a fault.** With stalls of 600 ms and 2% loss, 25 inputs of 24,043 were refused. A client with a partner left an input's last chance to the copy. If the input was lost and the
partner was the gate that stalled, nothing brought it. For 10 s after a late answer, both clients now repeat it to their own gate too. That costs a packet more for each input of a far player on a line that loses some.
