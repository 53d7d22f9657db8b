# Bug 122: a player who was back after 87 to 90 s had lost their body

**How it showed.** Of ten fans who were away for 89 s, six were told `ShownOut`. No fault was needed. Found by a check that held a record of requests against every promise, on real processes.

**Cause.** The 90 s were counted from the last roll that named them, and a gate sends one every 3 s.

**Fix.** A body stays for 94 s from that roll.

**Test.** `whoever_is_back_90_s_after_their_gate_lost_them_resumes`.

**Cost.** The body of a player who has vanished stays 4 s longer.

**Review.** The script that showed it passes: all of 140 fans and spectators who were away for 80 to 89.5 s were welcomed. The change was read, and nothing was found.
