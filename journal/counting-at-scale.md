# Counters that keep up, and finish soon after the close

## The problem

On many machines at 9,000 a second [the tally came 17 s after the close](sites-fail-on-many-machines.md). That run's report says why. Four counters used 280 to 317 s of CPU, or about 180 µs a ballot.
The other three, on full machines, got only 171 to 195 s. Meanwhile each authority had twelve cores of servers, which have nothing to do after the close.

Shards had never been timed. With six of one core at 30,000 a second, they were 58% busy, the counter fell 290,000 behind, and the result took 41 s.

| cause | how we knew | change |
|---|---|---|
| Shards stood idle between rounds: the counter waited for the last range, slept, and then fetched a head | Idle shards beside a growing lag | It hands out ranges beyond the round's end |
| A head takes about six round trips, at the counter and again at each shard | After the first change, shards were still about 60% busy | Heads are fetched on another thread, and one serves for every range that it covers |
| A round of over 10 s counted as a gap in which it might have missed a log. With any node silent it then waited 30 s | 30 of the 41 s | It reads heads while it is behind, so there is no such gap |
| A paused shard held up everything for 10 s | By reading | A late range also goes to one that is idle |
| The backlog at the close had only the counter's cores | Above | The servers count too, once voting has ended |
| A counter competed with the replica on its machine | The drills had to lower its priority | In a process with no server, its arithmetic runs 10 nicer. At 19 a busy machine would starve it, and a close at the deadline waits for the count |

## Measured

`CounterBenchmark`, with a `LargeRecord` of 4.2M members, whose ballots have 2,878 bytes. Each process had one core of a busy AVX-512 machine, and started cold, so compiling took about a third of the first 20 s.
The mock board vouches for nothing, the other counters are silent, and nine replicas are 60 ms away. The runs alternated.

| 750,000 ballots at 30,000 a second; five shards and two servers | before | after |
|---|---|---|
| How busy the shards were | 59%, 67%, 78% | 100%, 99%, 100% |
| Behind at the close | 520,000, 427,000, 402,000 | 337,000, 135,000, 210,000 |
| Close to result | 52.0, 47.9, 47.2 s | 13.1, 7.0, 9.4 s |

Of that gain, 30 s is the gap alone. The first two rows are the first two changes together. The search for the counts was 2 to 3 s of each result, with a table that was not whole.

| 120,000 ballots at 15,000 a second; no shard | no server | three servers |
|---|---|---|
| Close to opening | 35.9, 26.6, 21.1 s | 10.7, 8.7, 10.9 s |

Repeating late ranges and the lower priority have no figure of their own. In one run with eight shards, four shared their cores with other work, got 30% of them, and the result took 14.7 s.
In another, all eight were 86 to 97% busy, the counter was 158,000 behind at the close, and the result took 7.0 s. **So no run here has shown a counter level with 30,000 a second.** That needs a longer run, with warm processes.

**The counter itself is not the limit.** It takes 36 bytes a ballot from a shard, and reads no ballot. In one profile, handing out, decoding, the log's rule and checkpoints took about 3 µs a ballot, which is a tenth of a core at 30,000 a second.
Verifying is the limit: a shard did 5,500 to 8,000 a second.

## Not built

| option | why not |
|---|---|
| Add each ballot at once, and verify it later | Nothing reads the sums before the opening, which must wait for the verifying anyway. So [it only adds a second reading](cpu-for-a-ballot.md#a-counter-that-falls-behind) |
| Servers count while voting is open, when they have CPU | A range holds a core for a tenth of a second or more, which members would feel |
| Believe a range that t other authorities have verified | It would save 3/7 when all are up, and nothing with three down, when ballots cost most |
| Read bundles from the organisation's own replica | It would move all that serving to the replicas that also take the posts |
