# Bug 109: a budget is passed as the venue comes back from a wait (open)

**How it showed.** In the audit's story `long-wait`, just after the directors came back. On 3eedaac three players who had asked for 200 kbit/s were sent 214 to 216 in one second.
On 5f14f23 five were sent 212 to 259, and one with no lower budget 301.

**Cause,** from one player's packets. Three gates sent the backlog within a second. Their gate sent 9 kB, then its partner stepped in and became the gate, with 14 kB, and then the new partner stepped in, with 3 kB.
It is a relative of [bug 84](bug-84-the-ceiling.md), and has not been played again since that was fixed.

**Fix.** None was tried.

**Test.** The story is an expected failure in `audit/quick.txt`. It is timed, and did not show this on b2a457e.
