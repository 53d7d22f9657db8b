# A record of clients against the promises

An independent test of e5ef20a8 recorded what clients sent and got, and judged that with a checker of its own. The verdicts are model-labelled, and the ids are those of [the list](../../audit/promises.md).

It ran six shows of up to 180 bodies over WebSockets, with 93 faults and 37,314 accepted inputs. Eighteen disks were seen to lose unsynced writes. The checker caught five forged records.
Some verdicts rest on single scripts, on the audit's stories or on `rehearse`. The cores were shared, so deadlines are weak evidence.

| Verdict | Count | Promises |
|---|---|---|
| Held | 54 | A1, A3, A8, P2a, P2b, P2c, P3a, P5a, P5b, P6a, P6b, P8, P10a, P11a, G6, W2, W3, W4, W5, W9, W12, W17, W19, W20, C4, C14, S1, S3, S4, S5, S6, S7, S8, N2, N3, N4, N5, N6, N7, N10, N11, N12, N19, N21, N23, N26, U1, CH1, R1, R5, R6, R7, B1, L2 |
| Held in the part that was checked | 89 | A2, A4, A6, A7, P1, P3b, P4a, P4b, P4c, P6c, P7, P9, P10b, P10e, P11b, G1, G3, G5, G8, G9, G10, W1, W6, W7, W8, W10, W14, W15, W16, W18, C1, C5, C6, C9, C10, C12, C13, C15, C18, S9, S10, S15, S16, O1, O3, O4, O5, O7, O8, O9, O10, O11, O12, O13, O15, O16, N1, N13, N15, N16, N22, N25, N27, U2, U3, U4, N30, Z1, Z2, Z3, Z5, CH3, CH5, R2, R4, R8, Q1, Q2, Q3, Q5, Q6, B2, B5, L3, L7, L9, L11, K1, K2 |
| The same, but on af54d4e3 | 20 | P10c, W11, W13, C2, C8, C11, C16, C17, S11, S12, S14, S19, S20, S21, O6, O17, N18, N24, R3, L8 |
| **Broken** | 7 | P10d, G2, G4, G7, O2, Z4, L4 |
| Unchecked | 42 | A5, P11c, C3, C7, S2, S13, S17, S18, O14, O18, O19, O20, O21, O22, O23, N8, N9, N14, N17, N28, N29, CH2, CH4, F1, F2, F3, F4, Q4, Q7, B3, B4, B6, L1, L5, L6, L10, L12, L13, L14, L15, L16, K3 |

Nothing was lost, and no final state was wrong. Two bugs broke those seven: a repair's new machine stopped sound replicas (P10d, O2, Z4), and a cut between two machines left players without provisional state (G2, G4, G7, L4).

One computer cannot check A5 and O23, which need a fleet, nor L15 without a graphics card, and O19 and O20 without systemd and a container engine. The other unchecked ones lacked time or quiet cores.

The show with switches raised flags, which were put down to the checker's not knowing switches. That record was not checked again.

## Leads that were not followed

- `too-much.toml` missed four guards on provisional state in the 9 s before overload was declared.
- After a ticket key is dropped, a failover closes the covering partner with `BadTicket`. Final ticks were 1.7 s old.
- One cut of a gate's machine refused 2 of 506 timely inputs.
- A player 280 ms away stamped five ticks ahead while a machine was slow.
- A player on 100 kbit/s got two late ticks under 30% loss at a machine.
- After a switch, `AskExact` calls recent ticks `NoLongerKept`.
