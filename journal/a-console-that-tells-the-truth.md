# A console that tells the truth

## The problem

The console was tried in Chromium as a new steward would try it. Choose a fan, search for another, press Enter and click Ban: the first was banned, with no question.
A cue on `Announcement`, or on `announcement` with the data `10`, was answered "The cue takes effect", and no fan saw anything. The tests had missed both, as each made one choice, and
none had the console and the venue's page open together.

Every control was then read against two rules: it acts on what the screen shows, and it confirms only what happened.

| Control | What was wrong | Now |
|---|---|---|
| Ban, Remove player | The choice outlived a new search, and a click on the map whose look-up was slow or failed | Any search drops it at once. A question gives the name and number |
| Remove player | It said "removed" of somebody who had left | It reads the record's `body` |
| Unban | The list is redrawn every 5 s, so a row could move under the pointer | A question |
| Skip | The screen is up to 1 s old, and the log skips whatever is playing | It looks first, and ignores the second half of a double click |
| The map | A drag that began on the stage picked it, and Remove then deleted it | A drag pans. A click picks. Remove asks, and Undo puts the block back with its height |
| Drain | A definite refusal was a 503, so it read "Not confirmed" | It is a 409 |
| The headline | "On time", in green, with a gate dead | It names the part first |

The first Undo only put the block back, and its test passed. On the demo the stage then eased all five of the band out into the pit. So Undo now moves those who fell back on top.
A screenshot also showed that blocks were drawn over bodies, so the band had never been visible on the map.

## Announcements

The demo's set list has an `announcement` in every minute, and a cue ends when the next on its topic starts. So a real one lasted for between 0 and 60 s.

| Option | Why not |
|---|---|
| The log keeps a set list off a topic that the operator holds | A cue with no end would silence that topic for the night. It also changes how a list runs again after `restore` |
| The console gives the cue again when it is replaced | It flickers for 2 s, and stops when the tab is closed |
| Topics are compared without case | Other clients and the log compare bytes, so two spellings would hold at once |
| **A topic of its own, `notice`, with its own place on the page** | Chosen. The log does not change |

The console imports the page's `topics.ts` to say what a cue will show, so the two cannot drift apart. It still sends unknown topics, which a studio's own client may use.

## Words for a banned fan

A ban's `message` is a second field, and no tick box on its `reason`. Stewards were promised that reasons are private, and with two fields no code path leads from a reason to a gate.
It could have travelled with the ban list, but 50,000 of 200 bytes would add 10 MB to the one message that a starting gate waits for. So it comes with the log's word that a session has ended, and goes
out in the sentence that a `Close` already has. No client had to change.

The banned player's name was at first looked up by each replica as it applied the call. The test that upgrades a released world then failed: the old log, applied anew, gave a record with a name, and the
old history had none. So the leader looks it up and logs it, and an old entry means what it always did.

## What is left

Skip can still hit the next item if the change falls within one round trip of the click. Closing that needs the item's number in the logged command.
A performer's cue on `notice` is not shown and takes nothing down, but the log ends the operator's for it, so latecomers then miss that one.
