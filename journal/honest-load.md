# A load that is as hard as members at home

Release 0.2.0's figures were for voters who share a booth. They shared far more than connections: each sealer's nonce, the
cache of verified heads, a median of recent waits, a count of each replica's load and a budget of retries. Every one of these
lets a crowd act more wisely than one browser can. `--connection-per-voter` took away only the connections, and nobody read
the questions, so no session or socket was ever held.

## What the drill does now

- A voter at home gets a client of her own. Only arithmetic is batched with others.
- She reads for a log-normal time. It is drawn from a stream of her own, so adding it moves no arrival of an existing seed.
- Her wait runs from the scheduled moment of Cast.
- Time under a lasting fault was counted as healthy once the fault was 10 s old. That hid the worst finding about 0.2.0, that
  one silent node makes the p99 ten times worse for as long as it is silent. It is now a period of its own.
- A generator says in the report when it was short of CPU, files or memory.

## The design of 0.2.0 under that load

Commit ee2b011 is 0.2.0's servers and client with this load. Its voter looked herself up and then took masks, as the page
did, but kept the Java client's shorter time-outs. It ran on 130 server cores in 41 machines, with twenty 4-core
generators and cold JVMs. One run each.

| load | result |
|---|---|
| 2,500 a second for 30 s after a ramp, 10 s of reading | Nobody lost. From Cast, p50 52 ms and p99 932. 21.6 ms of server CPU a ballot, compiling included. 4,151 standby slots in 102,094 ballots, with nothing failing. |
| 9,000 a second for 50 s after a ramp, 60 s of reading | 42,643 receipts in 155 s, for about 640,000 arrivals. We stopped it. The generator that we looked at had used up its 20,000 files after 31 s, at under 6,000 readers. |

The second row does not tell how the servers would fail, since the generators failed first. It does show what the design asks
for: 540,000 readers with a dozen sockets each, where the servers' 24 ports hold 240,000 in all. No tuning closes that gap, so
sessions had to stop depending on connections, and a member had to need only one.

## Wrong guesses

- We first counted open files on the thread that starts voters. Counting lists a folder of up to 20,000 entries, and doing it every
  second there would have put the measuring into the p99. It has a thread of its own.
