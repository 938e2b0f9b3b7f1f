# When a connection is full

Thousands of requests share one HTTP/2 connection: a booth's voters, or a replica's batches. Four faults
showed only when such a connection filled up. None gave a wrong answer, and the clients' time-outs and
retries hid the first three from every drill.

This is about 0.2.0, which ran on Vert.x. [The transport that replaced it](transport-on-netty.md) keeps the bounds and the tests.

## How we knew

A test of 5,000 concurrent requests had always passed, and then timed out once in CI. Looped six times in each of 96
JVMs, 32 at a time, it hung in 152 of 576 rounds. It had passed because a test runs once, in a cold JVM that is too slow
to fill the connection. At each hang the server had seen all 5,000 requests and sent all the headers, the
windows were open, and nothing was queued in Netty. The bodies were in Vert.x's queue for each stream.

| fault | cause | fix |
|---|---|---|
| Answers never sent | The TLS layer reports "full" in a later task. If there is room again by then, Netty's flow control sees no change, and does not wake the streams that found it full in between. | After every report of room, make flow control look at all streams. |
| The same, after a reader's pause | Vert.x flushes headers only with their body, which waits for room. A few thousand headers fill the connection by themselves. | Flush after a write to a full connection. |
| An event loop stops for 7 to 14 s | When a connection with 8,000 requests dies, each failed write is told to every stream. | Close all streams at the first failure, and let later writes fail afterwards. It now takes 0.05 to 0.17 s. |
| Memory without bound | 5,000 stalled downloads on one connection held 695 MB of heap and 5,000 descriptors. Small answers had no limit either. | One bound for all that waits on clients. The same run ends with 25 MB. |

The first two were separated by removing each fix in turn; `CongestionTest` then fails at once. After them, 400
rounds of the loop had no hang. With all four fixes, 600 rounds of random sizes, files, time-outs and pauses had none, and left no
bytes counted as held. The other two were found by reading that run's log and by testing the bound.

## Options

| for | option | verdict |
|---|---|---|
| Stranded answers | Never let a connection count as full | Removes the only back-pressure on a file. Not built. |
| | Vert.x's other HTTP/2 implementation, with a channel for each stream | Not tried. It keeps the same toggled flag for each stream. |
| | A small handler under the codec (`Outflow`) | Chosen. It uses Vert.x's internal classes, so the tests must be run at each upgrade. |
| Memory | Refuse with 503 | A refusal is one more answer that the client does not take. |
| | Cut the connection that holds most | 10,000 small stalled connections would each hold less than an honest booth. Not built. |
| | Cut the connections that have been behind longest | Chosen. A client that keeps up is level many times a second. A slow download goes first, and resumes by range. |

## Wrong guesses

- **Flush at once when a write fills the connection.** The flush woke another stream, which wrote its frame into the
  middle of the first one. Waking must be a separate task.
- **Closing the streams at the first failure is enough.** It cured two of three cases. Closing a stream writes a
  reset, whose failure was again told to all the rest.
- **Every file counts as a full read-ahead, 256 KiB.** The manifest is a file too, so 800 requests for it at once cut
  a reader that kept up. The independent check caught it. A file now counts by its size.
- **An answer needs counting only once it is written.** 16,000 unread requests for an entry bundle still ended a replica with a
  512 MiB heap, in the independent check. Bundles were built faster than the busy event loop could refuse them. They now count
  from the moment that they are made.
- **One allowance for a port's large answers is fair enough.** One connection that left 150 bundles unread made everyone else get
  503, and authorities count from those bundles. A connection that holds under 1 MiB is now served regardless.
- **Clients share a flush among a turn's requests.** The code for it tested for a class that only servers'
  connections have, and did nothing for clients.
- **The stranded answers explain our tails.** Perhaps some. On one AVX2 machine at 1,800 a second, run in turn, the p99 was 862, 494
  and 572 ms before the first two fixes, and 434, 609 and 378 after, with 1 to 3% less CPU. On separate machines no difference
  stood out from [the hosts' noise](kestrel-on-many-machines.md).
