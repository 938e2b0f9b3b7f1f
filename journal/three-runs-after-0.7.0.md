# Three runs after 0.7.0

Release 0.7.0 left three questions that only many machines can answer. Each is written here before its run. All run the release's code, f7617cdc, once, with `--warm-up`.

## The questions

| run | question | why nothing smaller answers it | machines | what we expect |
|---|---|---|---|---|
| K | Do 1,000 machines of one or two cores, generators included, carry 30,000 ballots a second from home with a p99 under 1 s and an exact tally, while one site fails? If not, which role limits them? | [500 machines](thousand-machines-again.md#t-half-of-the-thousand) had half the rate. The board alone had the rate, but no servers or voters. Neither had 25 workers for a sequencer to feed | `thousand-machines.hosts`, and one of eight cores for the check: 1,624 cores | The rate and an exact tally. A healthy p99 of 0.7 to 1 s, and 1.1 to 1.8 s as the site fails. Generators of one core may be late |
| C | Does `kestrel-triple-crowd` keep every promise at its full size? What are the share of the best rate in each 5 s, the connections for a visit, and the share in order? | [The run at two thirds](where-the-time-goes.md#a-crowd-on-a-real-network) ended before its check. One machine is full at a twentieth of this crowd | `kestrel-triple-crowd.hosts`, and the check: 368 cores | Every promise holds. About 50% of the best rate with three sites down, 1.3 connections, and over 95% in order |
| E | Do eight times the servers and workers carry 7.2 times the rate? | One machine can run 56 servers only while each is nearly idle. [The last pairs](a-thousand-machines.md) had the old front door | The servers of `eight-times.hosts`, an eighth of its servers and workers beside it, 54 generators of three cores, and the check: 360 cores | About 7 times in the best rate, since hedges no longer make a cliff. Less for the rate up to which the p99 stays under 1 s, since the slowest of 56 machines is slower than the slowest of 7 |

K did not run: the pool answered "clusters of more than 500 nodes are not available now; ask for fewer, or continue without one".

C's servers took 3.8 ms a ballot, at which E's would not be full at the workload's top of 6,400 a second. So, before E, we let its rate go on rising to 9,600. Generators of one core would then be full first, so E has fewer and larger ones.
