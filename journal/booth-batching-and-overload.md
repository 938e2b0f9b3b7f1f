# Batching and overload at the booth

> **Replaced in 0.4.0** by [the line](../docs/spec/casting.md). A server no longer refuses opens when its queue is slow, because each refusal brought a new handshake.
> It holds members at a gate, and works in rounds with a fixed share for each kind of request. The gate also shuts when the board lags, which this entry
> decided against. The limits under "Floods" have changed too. "Booth" here means an authority's server.

A mask and seal server has two conflicting jobs. Curve arithmetic is cheap only in batches, and a voter
waits at four steps in a row. Past capacity it must also refuse someone, without wasting the
sessions that it has started.

The figures are from `CastingBench` in the authority's tests of release 0.3.0: one booth thread, no sockets, 18 questions,
seven masks for each session sealed, AVX-512. Variants were made by editing the constant. Each is one
run on a 32-core machine that was busy with other work, so the CPU figures are firmer than the waits.

## How long to gather a batch

All four steps share one queue, so one multi-scalar multiplication checks every signature in a batch.
Batches start at least the gather time apart. A request that finds the server idle for that long runs at once.

| gather | CPU a session at 60/s | at 300/s | session p50 at 300/s |
|---|---|---|---|
| none | 2,905 µs | 2,207 µs | 5.1 ms |
| 2 ms | 2,634 µs | 1,462 µs | 10.9 ms |
| **5 ms** | 2,075 µs | 1,138 µs | 20.3 ms |
| 10 ms | 1,773 µs | 1,033 µs | 38.9 ms |

The first guess was 2 ms. Going to 5 saves a fifth of the CPU for 9 ms of a 250 ms budget; going on to 10
saves under a tenth more for twice that. With no network in between, a voter's own previous step
makes her wait out the gather. A round trip longer than 5 ms hides that.

## Whom to refuse

Only opens are shed, by queueing delay. A limit on queue length would need retuning for each machine and
back end. Three ways were run, with 3,000 arrivals a second for 5 s against a capacity of about 1,250:

| rule | sealed during the burst | session p50, once admitted | p99 | all 15,000 done |
|---|---|---|---|---|
| No shedding until the queue is full | 653/s | 5,773 ms | 8,058 ms | 11.5 s |
| Refuse all opens while the delay is over 50 ms (commit e60e187) | 1,226/s | 370 ms | 927 ms | 13.6 s |
| **A window of queued opens that follows the delay** | 1,207/s | 222 ms | 522 ms | 14.2 s |

No shedding drains soonest here only because the benchmark's voters never time out. Real ones
would give up on steps that take seconds, and the work would be lost.

The on/off rule looked enough on paper. But most of a session's cost arrives after its open, so each
gap let in a crowd before the delay could show it. A window clocks itself: an open gets in when an earlier one
leaves. Shedding starts only after 100 ms of standing delay, so that one pause for garbage
collection refuses nobody. The on/off rule waited 250 ms, which may account for part of its longer tail.

## What the server cannot see

An early drill on a starved machine made 1,006,100 open requests for 47,661 ballots, and opens took 76% of
one authority's sampled booth time. Clients saw only 9,185 busy replies. Their time-outs counted their own
queueing, so they opened at one sealer after another. The server cannot see that queue, and the fix went into the client.

Shedding opens when the board lags was considered and not built or measured. A finished ballot costs an
authority nothing more, and the replicas refuse for themselves.

## Floods

- **Forged signatures** name any member, so they must not be charged to her. They are charged to the connection. Closing
  it would punish everyone who shares a booth with the forger, so it moves to a slow lane.
- **One hot credential** is charged only after its signature verifies, and refused before the queue once it is over its
  rate. The first plan was 2 requests a second. The drill's most eager repeater would need dozens, and
  100 still bounds her to a small part of a core.
- **Abandoned sessions** take about 330 bytes of heap before the commit and 1,500 after it (4,000 of each, measured
  after collection). That is cheap enough to give every reader 30 minutes.

## The nonce

Opens have since [lost their nonce](relay.md#where-we-left-the-first-sketch).

A nonce that rotates on a timer makes a retry wait for the next one. Here each nonce is a rising tick with
a MAC, and the server keeps only each member's last tick, so a new nonce is always at hand. A full table
would forget ticks and let replays back in. So forgetting one raises a floor for everybody, which costs a
voter with an older cached nonce one extra round trip.
