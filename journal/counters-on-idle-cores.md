# Counters use only idle cores at the peak

## The problem

On [a fleet](earlier-runs-at-the-peak.md), five replicas shared their machines with counters. With three sites down those machines were 97 to 99% busy, and every receipt needed them.
The board's four steps then took 78, 161, 261 and 66 ms at the median, against 30, 97, 179 and 43 when calm.

That work cannot go away. With three sites down, only four authorities are left, so each must verify every ballot in its replica or its counter.
The counter's threads were already at niceness 10. **We had taken that to mean that they yield.** It limits their share of a core, but a thread that wakes still waits for the rest of their slice, and Linux finds no idle core for it. A ballot's way has dozens of wake-ups.

## Options

A model of that way ran on four cores of Linux 7.3: twelve processes in a chain that work 0.3 ms each, and a pool of four that works 6 ms, 240 times a second. Four more processes played a counter that is behind.
Each figure is the p50 / p99 of a message's whole way in ms, over 3 s. The rows took turns. Its work alone is 9.6 ms.

| the counter | run 1 | run 2 | run 3 |
|---|---|---|---|
| None | 14.1 / 35 | 12.1 / 24 | 12.0 / 24 |
| Niceness 10 | 21.4 / 48 | 19.9 / 45 | 25.1 / 58 |
| Niceness 19 | 17.3 / 33 | 19.8 / 43 | 21.7 / 60 |
| Niceness 10, and a slice of 100 ms, which others may cut short | 20.2 / 48 | 25.0 / 58 | 33.8 / 100 |
| **`SCHED_IDLE`** | 14.4 / 50 | 12.2 / 30 | 13.0 / 25 |
| None, and the pool at niceness 5 with a long slice | 12.1 / 28 | 11.5 / 21 | 11.6 / 24 |

So a nice counter adds about 9 ms to 12, and an idle one adds nothing that shows. 
Lowering a replica's own verifiers gains too little to build. In a second model four of them worked in bursts on a common beat, and the chain had 7.6 ms of work. Its median was 12.6 to 13.3 ms, and 10.3 to 11.3 with verifiers at niceness 5 or 10. Short slices for the chain changed nothing.

## What was built

A full machine starves such a thread, and a process cannot raise it again without privilege. So a counter has two pools. It uses the idle one only while it sees the log grow by 1,000 entries a second.
After the close, or in any smaller election, it counts as before. What it falls behind by, its authority's servers help to count after the close.

Its gain on a whole board was not measured by itself. In the next fleet run the replicas filled their machines, the counters got 0.4 cores each, and the tally came 17.8 s after the close.

## From the close to the tally

On that fleet it took 4.8 s at the peak, and 2.3 s after a quiet spell. A counter looks at the board at least twice on that way, and a look took a round trip for the head and one for each level of its edge tiles.
It now asks for the levels at once, which saves two round trips in a log of over 65,536 entries. It also posts its opening to its own replica first: each dead replica in its turn cost 400 ms.
Neither was timed. With sites down, the last call to the other nodes still takes its whole second.

## Where a counter reads

A replica that took no posts still sent 160 Mbit/s on that fleet, and the others 412. Counters took their bundles from all ten replicas in turn, though most had one on their own machine.
So 40% of what a replica sent was the log again, and a shared machine received every ballot twice.

A counter now asks its own replica first. It checks every byte against the head as before, and takes heads from all in turn, so this trusts nothing more.
A replica that has just returned may lack bundles, and one that is slow would hold its counter back. So after a download of over 500 ms the counter goes back to taking turns, for a while.

We expect about 0.1 cores of four from it, and have not measured that. Outside Java, those machines spent 0.45 cores at 1,650 ballots a second, and 0.6 to 0.7 at 8,100. **Most of that is for messages, and not for bytes:** a replica sends about 570 envelopes a second at any load.
