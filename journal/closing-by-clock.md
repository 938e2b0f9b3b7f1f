# Closing by the clock, and extending

**Problem.** An ack for the close was good for ever. Four replicas' clocks, each a day fast for one second in turn, closed 0.2.0's
election (`DeadlineTest`, run on 0.2.0). An extension has the opposite need: when the board returns from an outage past the deadline,
the close must lose.

| option | result |
|---|---|
| Acks that expire | A certificate would need a time that every sequencer judges alike. |
| Check the clock when voting for the block | Votes of one round also add up, if the round is slow. |
| t authorities sign by their own clocks | The same fault, one level up. |
| t authorities sign after a poll shows a quorum past the deadline | Better, but a poll takes up to seconds, and a wrong clock can hop within it. |
| **The same, and each replica says for how long it has been past** | Chosen. It counts only if that reaches back to the poll's start, so the quorum was past at one moment. |

Workers run the same poll before they ack a scheduled close, so version 1, whose entry has no room for signatures, is fixed too.
The poll names any time, not only the log's deadline. An authority uses that to decide whether a later deadline that it signed is still ahead:
by its own clock alone, authorities whose clocks were wrong in turn would each have given up their extension.

**A wrong guess.** A close that needs t authorities could leave the board taking saved ballots for as long as they are down. The first
fix had each worker refuse ballots by its own clock. An existing test, with two of four clocks two days fast, showed that this makes a wrong
clock cost a quorum. Workers now refuse only after the poll.

**Where a signature waits.** `election extend` has no data folder and must work with every node down. It writes the signature into the
election folder, which the counter reads, and sends it to every counter. Counters post what they hold to every replica until the log shows the
entry, so workers keep signatures in memory alone. Authorities must sign the very same time: taking the t-th latest of different times
would give a deadline that most of them never chose.
