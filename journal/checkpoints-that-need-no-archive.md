# Checkpoints that need no archive

**Problem.** Lanes and directors [started from the kept checkpoint](one-way-to-recover.md), and keeping one takes two archives of three. Three of the ten pairs of five machines hold two archives.
With such a pair down, an independent test restarted one sim node at a time, and the show froze for 7 to 15 s, or 38 s once the checkpoint was two minutes old. After 20 minutes it stopped by design, though five replicas are said to survive any two machines.

The kept checkpoint had two jobs. It was where a recovery starts, which must be recent. And it was what lets the log be cut, which must be durable. Only the second needs disks.

## Options

| | |
|---|---|
| Five archives on five machines | Two more copies of history, only for new clusters, and no help if their disks are full |
| Keep a checkpoint on one archive | The log would be cut on the word of one disk. And nothing helps if all three are away |
| A new lane copies its twin's present state | Each lane would start at another tick, and could not serve a neighbour that had started earlier. Directors need a digest, footprint maps and the show's state from somewhere too. And nodes would still hold every tick's events since the checkpoint |
| Start replays at once, and not after 3 s | They still step every tick since the checkpoint, at about five times the show's pace |
| **Log checkpoints that are only final** | Chosen. All still start from one tick that the log names, so there is still one way to recover |

## How it works

- Once the kept checkpoint is 3 s old, directors log each new one as *unsynced*. The *latest* is that, or else the kept one. Lanes, directors, verifiers, the broadcast and the record of digests go by the latest. Cutting the log, `upgrade` and `change` still go by the kept one.
- A lane asks the archives for its bodies, and then its lot's other lanes. Both are checked against the logged hashes. An archive that runs holds the latest in memory.
- If all who had them are gone, as after a power cut, an archive steps the venue up to it, as a verifier does. It begins with the last checkpoint on its disk, which is at most a minute old if it has been running and had room, and otherwise with the kept one.
- The second lanes that replayed beside the live ones are deleted, with their three timers, and so is the 20 s cap on a lane's memory. Sealing stops a minute beyond the latest checkpoint, which bounds that.

We first thought of taking an unsynced checkpoint back when its bodies are lost, so that everybody returns to the kept one. But a lot's nodes may only be paused, and the live lanes would then give up hours for nothing.

## What it costs

- While most archives are away the log is never cut, and now nothing stops its growth but the disks. It used to stop after 20 minutes, with the show.
- Each cluster state then carries two checkpoints' headers. An archive holds seven checkpoints in memory, not six.
- After a power cut with stale or slow archives, one process steps the missing ticks, where all sim nodes used to share them. That has not been timed with a large crowd.
- The control group's state and entries have a new field and a new proposal, in format 8.
