# Machines of one core: eight times as many, and a thousand

## The questions

One machine of 32 cores can run 56 servers only while each is nearly idle. So it cannot say whether busy servers add up.

1. **Do eight times the servers and workers carry seven times the rate, with CPU for a ballot within 15%?** The smallest pair has 7 servers and 4 workers, and 56 and 32. With sequencers, counters and generators that is about 220 machines of one core.
2. Only if they do: **do 1,000 such machines carry 30,000 a second while a site fails, and what is their limit?**

## Eight times as many

Both sizes ran at once on 4adc9c48, once each and cold, with 4 replicas, 5 s of reading and no distance. Each server's load rose in the same way, until well past its capacity. Every promise held.
The larger had a shard for each counter. CPU is in ms for a receipt, at 56 ballots a second for each server.

| servers and workers | 7 and 4 | 56 and 32 | ratio |
|---|---|---|---|
| Ballots | 68,242 | 462,291 | |
| Receipts a second when a second's p99 first passed 1 s | about 490 | about 3,300 | **6.7** |
| Best 10 s of receipts | 590 | 3,559 | 6.0 |
| Servers' CPU | 6.9 | 7.2 | 1.04 |
| Workers' CPU | 2.6 | 3.8 | 1.49 |
| Both | 9.5 | 11.0 | 1.16 |
| With sequencers, counters and shards | 13.5 | 12.3 | 0.92 |

- **A full machine of one core gives Java 0.42 of it.** The tunnel takes 0.16 and the host 0.22, and both grow with packets.
- **The slowest machine sets the limit.** Some servers were 95 to 99% busy while the median was 62%, and a member's server is fixed by her index. Of 56 machines more are slow than of 7.
- **The limit is a cliff.** Within 10 s, connections for a receipt went from 1.2 to over 3, as members hedged. That filled the generators too, and receipts fell to 2,250 a second.
- **Workers had a large fixed cost.** A batch held 4.6 ballots. A worker was 60 to 65% busy at 500 a second and at 3,500, and verifying was 6% of that.

That is a narrow miss, with too few replicas to predict a thousand machines. **Does the pair add up with 10 replicas, fewer hedges and larger batches?** It takes about 310 machines.

It did not: one cell of servers after another was swamped by its own members' hedges. **Does it once a member's servers are spread?** The same machines run with and without that.
