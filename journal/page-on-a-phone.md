# The page on a slow phone

The aim: with a quarter of the CPU and a 150 ms round trip, the questions within 1.5 s of the link, and the
receipt within 1.2 s of Cast, with no arithmetic on the thread that draws.

## What runs in the worker

| option | verdict |
|---|---|
| Only the session's arithmetic | Receipts, heads and tiles would still be checked on the page's thread, and every protocol error would have to cross threads. |
| The whole client, with its own `fetch` | A worker takes its content security policy from response headers, which a static host does not send. The list of allowed nodes would stop applying. |
| The whole client, sending its requests through the page | Chosen. The policy holds, and the client stays a plain class that tests also run in Node. |

Storage stays on the page's thread, so the questions never wait for the worker to load. One trap: the worker's
own arithmetic can run past a time-out while the reply sits in its queue, and she would hedge against a healthy
sealer. A timer that fires late now lets the queue drain first, and exchanges are timed on the page's thread.

## Two ways to flatter the figures

- **DevTools' CPU throttling does not slow workers.** A fixed loop in the worker took 1.0 times as long under
  "4x". Moving the arithmetic there would have met the aim by escaping the throttle. The benchmark therefore also
  stops and continues the renderer processes, and prints the slowdown that the worker really had.
- **DevTools' latency is added to requests, not to handshakes.** The benchmark uses a proxy that delays every byte
  and the TCP handshake, at 1.6 Mbit/s. It has no DNS look-up, slow start or loss.

## What made it quicker

Medians of 3 runs with the worker slowed too, on a machine that other work kept at a load of 25 to 65, so
only large differences mean anything. [Earlier figures](earlier-figures.md#the-page-on-a-slow-phone-before-060) has the last runs.

| | link to questions, ms | Cast to receipt, ms | the same after the server closed her connection |
|---|---|---|---|
| Worker and relay, commit at the review | 1,603 | 620 | 964 |
| No curve in the page's own script; sums share their doublings | 1,293 | 618 | 906 |

The first load was the miss. The page's thread checked the manifest's seven signatures and derived her key before it
drew anything. The id already pins the manifest's bytes, so both moved to the worker, which takes the page down if a
signature is wrong. The manifest and [her language's texts](words-for-members.md) are preloaded beside the script.

We expected shared doublings to cut the wait after Cast, and the difference was within the noise. Two round trips
are 300 ms of it, and a new connection another 300.

## Opening at the review

While the page opened on arrival, it could not commit early with three authorities silent, and four round trips followed Cast: 1,395 ms. In
[the line](../docs/spec/casting.md) standby slots are settled at the review, so Cast was always two round trips, and is [now one](sealing-at-review.md). The price is that the open and its
arithmetic now come while she looks at her answers. So the worker prepares a spare session while she reads: her keys, her secret with each authority, and her
part of the first move. It works one question at a time, so that a reply or her review never waits long, and starts after the greeting, so that it cannot make a sealer look silent.

Medians, in ms, with the worker slowed too. The machine has 32 cores, and was shared.

| | runs | load | link to questions | review to commit | Cast to receipt |
|---|---|---|---|---|---|
| Nothing fails | 3 | 10 | 1,304 | 571 | 571 |
| Cast as soon as the page takes it | 3 | 8 | 1,265 | 563 | 529 |
| The same with no spare session | 3 | 73 | 1,271 | 789 | 582 |
| 3 authorities and 3 replicas silent | 3 | 27 | 1,368 | 640 | 933 |
| The same | 5 | 80 | 1,323 | 638 | 693 (579 to 980) |

We expected a quick reviewer to wait for the commit after Cast. She hardly can: it is back in about the time for which the page ignores a second tap. The spare session
saves about 0.2 s of that, though the two rows were not measured at one load. With silent replicas the spread is in the post, which took 208 to 529 ms.

## Version 3

A ballot of Kestrel's shape has 9 lanes where it had 2, and each escrow slot adds 18 secret products. The aim was to be no slower than version 2 from the review to the seal.

Each change by itself, in Node on one busy core with no slowdown. Each figure is the best of 60, in ms.

| secret sum of | the library, term by term | shared doublings, fixed sequence | shared doublings, variable time |
|---|---|---|---|
| 1 term | 1.30 | 1.28 | 1.16 |
| 10 terms, as in `Com` | 13.0 | 4.7 | 3.7 |
| 18 terms, as in `Y~` | 23.3 | 10.2 | 6.1 |

The library shares doublings only in variable time, which will not do for masks and nonces. So `secretSum` is ours, on the library's additions. It writes
each scalar in 64 odd digits from -15 to 15, so that no step adds the identity, and each choice reads a whole row. JavaScript's big integers are not constant-time in any case.

| an escrow key's table | to build | a product | both, for the 12 products of one slot |
|---|---|---|---|
| none | | 1.30 | 15.6 |
| 3 bits | 3.3 | 0.46 | 8.8 |
| 4 bits | 5.1 | 0.60 | 12.3 |
| 5 bits | 8.9 | 0.41 | 13.8 |
| 6 bits | 12.4 | 0.24 | 15.3 |

These are noisy: 3 bits cannot really beat 4 on a product. Any width repays itself within one slot, and all seven tables are built while she reads, since she cannot know who will
be absent. We kept 4 bits. We first wrote our own table too. It took 0.44 ms a product against the library's 0.51, so we deleted it.

Three more things keep work out of the review. `Eph~`, and `Z~` both with and without escrow, are made while she reads. One folded residue replaces seven. Each of her
equations moves all its `Com` to one side, and so is one sum. They were not timed apart.

The whole page, in turn with 0.5.0, with the worker slowed too. Each figure is a median of 3 runs, in ms. The machine's load was 50 to 143 on 32 cores.

| silent | | review to seal | Cast to receipt | of that, the post |
|---|---|---|---|---|
| Nothing | version 2 | 1,191; 1,023; 1,152 | 644; 542; 656 | 274; 287; 283 |
| | version 3 | 1,047; 930; 1,075 | 745; 615; 682 | 267; 275; 274 |
| 1 authority | version 2 | 1,117; 1,104; 1,166 | 462; 614; 513 | 218; 248; 241 |
| | version 3 | 1,004; 1,041; 1,034 | 545; 585; 670 | 250; 270; 332 |
| 3 authorities and 3 replicas | version 2 | 1,134; 1,178; 1,103 | 841; 584; 623 | 532; 305; 316 |
| | version 3 | 1,090; 989; 1,000 | 1,075; 793; 632 | 677; 533; 296 |

The seal came sooner in all nine pairs, by 44 to 189 ms. About 650 ms of it is the three requests. We expected escrow slots to show, and they are lost in the noise.

The receipt came later in eight pairs of nine, by 9 to 234 ms, and we do not know why. No arithmetic of the ballot follows Cast, and its extra bytes take at most 6 ms on this link.
The two sides also differ in how the page saves a ballot and tells other tabs, and in the nodes, which shared the phone's four cores. Versions 2 and 3 on one release and a quiet machine would tell these apart.

WebAssembly was not built. No real phone was measured, nor an authority that had only just fallen silent, for which a sealer lingers.

## Version 3 against version 2

`npm run bench 3 "no pause" VERSION` ran in turn, three times each. The medians are in ms.

| | version 3 | version 2 |
|---|---|---|
| Link to questions | 1,559; 1,612; 1,505 | 1,500; 1,626; 1,440 |
| Review to seal | 851; 866; 860 | 882; 852; 835 |
| Cast to receipt | 408; 407; 393 | 403; 412; 396 |
