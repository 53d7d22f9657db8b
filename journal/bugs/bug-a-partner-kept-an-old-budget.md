# A partner kept an old budget (G1)

**Found by** an independent test.

**How it showed.** A page was hidden and shown again. When its gate later stalled, the partner's final scenes had 1 body where 31 were due.

**Cause.** A client told its partner the budget only while that was under 300 kbit/s, so a return was never told. The same kept a budget of 100 to 299. A gate that covered for a later attempt ignored every `Watch`.

**Fix.** Once a budget has changed, it goes with every ping to the partner. A change is pinged at once, and again until a pong echoes a ping that had it. A former gate that covers is told too, and a covering seat takes the budget of a later attempt.

| Not chosen | Why |
|---|---|
| Send every partner a `Watch`, always | A partner would keep a viewer for each of its players, nearly all of whom have the budget that it assumes |
| Take a ping with no `Watch` for the full budget | It would mend released clients too. But a client that tells its partner once would be sent more than it has asked for |

**Test.** `both_gates_soon_have_each_new_budget_though_the_first_word_of_it_is_lost`.

**Cost.** One short message with each ping, for a client whose budget has ever changed. The wire is as it was, so released clients work, and keep the bug until they are rebuilt.
