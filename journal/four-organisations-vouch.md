# Four organisations vouch for a ballot

## The problem

In 0.6.0 a ballot was verified about eight times: by four replicas, and by the four counters whose own replica was not among them.
Counters took 700 µs of the board's 2,870 (`BoardBenchmark` with real counting, 60 ms apart, 2,400 a second, eight shared cores with AVX-512).

## The rule

It applies where the definition makes an authority and a replica one organisation. That replica is an *own replica*. Below, t is the threshold.

1. An origin asks own replicas to verify before the others, while half again as many as it needs have room: six of them.
2. A sequencer that has **itself checked the signatures** of a certificate with verified acks from t own replicas calls that batch *vouched for*. It says so in its feed, and never stores that.
3. A worker's `/verified` lists those ballots beside the ones that it verified. The counter's rule is as before: it skips a proof only if its own replica, on a pinned link, names that ballot's leaf hash.
4. While the log is quiet, a counter verifies every ballot again from its saved mark, and halts on an invalid one. Its opening does not wait for that.

## Why it is safe

**What a counter's verifying is for.** It does not protect the count, since an audit verifies everything and refuses a record with an invalid ballot.
It protects secrecy. A board that logs copies of one member's ballot, or shares that are no votes, can make the opened sums give her answers away. The harm needs t authorities' sums over that log.

**What the threat model grants.** Whoever controls an authority's own replica and f others counts as controlling that authority. Whoever controls t authorities reads every ballot.

**Claim.** An attacker who gets t authorities' sums over an invalid ballot under this rule could get them in 0.6.0.

Take an honest counter that adds an invalid ballot. Its own replica named it, so one of these holds:

| case | in 0.6.0 |
|---|---|
| Its own replica lies | The same lie worked |
| Its own replica is honest, so its sequencer checked t own replicas' signatures that they verified the batch. The digest covers the ballot's leaf hash, so all t lie | The ballot is in a certified log, so more than f replicas lie. Each of those t then has f others with it, and could name the ballot to its own counter. That gave t openings |

So if fewer than t own replicas lie, no honest replica ever names an invalid ballot, and every counter acts exactly as in 0.6.0. That holds whatever else the attacker has: up to t - 1 authorities, and every replica that is nobody's own.
With t or more he had his t openings before.

| attempt | why it fails |
|---|---|
| Three own replicas and a fourth that is nobody's certify an invalid ballot | Three own acks are fewer than t. The other four counters verify it, and halt |
| One replica signs twice, or its workers each sign | Signers are counted as a set of replicas |
| An honest replica's *stored* ack is shown as *verified* | The two are signed under different labels |
| A quorum of liars finalizes a block with forged acks, or f + 1 seal a stretch, and a lagging sequencer takes it unchecked | The flag comes only from the sequencer's own check of signatures, and never from the log, a stretch or its disk |
| Such a stretch has other ballots under the digest of a batch that was vouched for | Each entry must be an item of the certificate that was checked ([B2391](bugs/B2391.md)) |
| Acks from another election | They are bound to the election id |
| The counter and its replica see different logs | The answer holds leaf hashes, and not positions |
| A flag is withheld, or lost in a restart | It costs only work |

An audit skips nothing. An authority with no own replica skips nothing either.

## What is weaker

- With t lying own replicas, the other counters used to halt at once, which was an alarm. Now they halt once the log is quiet, which may be after they have opened. Their sums add nothing to the t that he has.
  But the operators may have had time to stop the t deceived counters before the close, and at the final peak they no longer do.
- A fault in the verifier that only replicas' machines have is met later too.
- If authorities could read ballots only when t of them collude *and* their replicas were really in other hands, the definition is false. The set-up's summary tells each authority what it signs.

## Options

| option | verdict |
|---|---|
| Counters share the verifying among themselves | Secrecy needs t authorities for each ballot, so it gains nothing over 3.9 times |
| Counters check only her signature | An escrow slot could copy another's ciphertext |
| The flag from the committed certificate, as in the prototype | A sequencer that lags commits blocks whose acks it never checked. That is safe only if every quorum holds t own replicas |
| Always prefer own replicas, as 0.3.0 did | With three down, the four that are left verified every ballot, on the path of every receipt |
| Prefer them while six are *quick* | It gained nothing on a busy board: see below |
| Prefer them while six *keep up* | It too gained nothing on a fleet: see below |
| Prefer those that keep up, while six answer | It held, and made receipts slower: see below |
| **The same, while six have room** | Chosen. In an outage the work is spread as before, and counters verify what they must |

The prototype took counters from 629 to 765 µs a ballot to 207 to 294, and the whole board from 2,870 to 2,400, on the rig above.

## The first build gained nothing at the peak

On 128 older cores at 9,000 a second, calm counters still took 949 µs a ballot. By one counter's profile it skipped about 70% of the proofs on the ramp, and 20% at the peak.

**Wrong guess.** We took *quick* for the usual state of a healthy worker. It is the end of a probation: one late answer starts a rest that doubles up to 12.8 s, and only 32 prompt ones halve it.
On a busy board everyone is late now and then. In `BoardBenchmark` on four crowded cores, at most three own replicas were quick for about half of the batches, and six for a fifth.

So the preference has its own test. A worker *keeps up* if its last answer was not late, and at most a third of its recent verifications were slow. A dead one is out at its first late answer.
The two rules took turns every 4 s in one run of that rig, 60 ms apart at 120 a second. Each figure is 16 s, and the first are cold:

| six own replicas | batches vouched for, % | verifications asked for a batch | to a certificate, p50 / p99 in ms |
|---|---|---|---|
| are quick | 49, 37, 45, 44 | 5.7, 4.5, 4.5, 4.9 | 311 / 646, 188 / 421, 130 / 275, 109 / 224 |
| **keep up** | 74, 78, 87, 93 | 4.9, 4.6, 4.5, 4.4 | 228 / 412, 155 / 429, 122 / 278, 102 / 212 |

Its price: an own replica that delays one verification in four on purpose stays preferred, and each such batch waits until its answer is late.

A counter also gave its own replica 300 ms, and then asked nothing for 5 s. In a starved drill some counters skipped no proof at all. One slow answer now costs one range. That was not timed by itself.
A drill's notes give what each counter skipped.

## Nor did the second

On the same fleet counters then left 34 to 75% of their proofs to their replicas, which is about what those verify anyway. `BusyBoardTest` shows why. In it own replicas stall four times as often as the others, and take 21 ms to verify against 11.

- **The rule locked itself out.** *Slow* is measured against the usual certificate. Once the idle replicas verify, certificates are quick, so every own replica is slow, and only rare trials can clear it.
- **One hiccup switched it off,** since all of six had to have answered their last request in time.
- **Trials spoiled certificates.** An idle replica on trial answers before the fourth own one.

In the third build only a *late* verification counts against a replica. The preference ended only if fewer than six answer at all. A replica that keeps up needs no trial meanwhile. One that is away ranks behind all others: on a busy board the living had as many faults as the dead.

| simulated, 2,000 batches | silent replicas | vouched for, % | to a certificate, p50 / p99 in ms |
|---|---|---|---|
| Before | 0 | 3 | 74 / 175 |
| | 1 | 2 | 74 / 186 |
| | 3 | 0 | 78 / 424 |
| Six answer, and *slow* still counts | 0 | 98 | 94 / 264 |
| | 1 | 21 | 87 / 262 |
| Six answer, and only *late* counts | 0 | 100 | 94 / 270 |
| | 1 | 93 | 94 / 286 |
| | 3 | 0 | 81 / 479 |

**Its price** is that certificates wait for the busier machines: 20 ms at the median here, and 95 at the p99. The model leaves out that those machines then lose their counters' verifying, which was 0.6 cores of four.
We also tried choosing among all that keep up whenever few are quick. With three silent it asked for as many verifications, and the median rose to 89 ms.
With eight workers a replica, a batch goes to 1.07 to 1.10 of them. Storing it at any worker that keeps up, and not only at a quick one, made that 1.07 to 1.14, and was dropped.

With seven replicas, a certificate has three verifiers and the threshold is four, so nothing is vouched for. Counters then skip only what their own replica verified.

## The third build cost receipts

At 30,000 a second on workers of two cores it worked: counters and shards took 355 µs a ballot, and their profiles show hardly any verifying.
On 128 older cores it made the main job worse. With one site down, the six own replicas' machines were 93 to 99% busy, two others had room, and the board gave 8,000 receipts a second where it had given 8,700. Those were other machines, and slower ones.

**Wrong guess.** We had taken the lock-out for a fault, and it was also the only thing that let work spill. Our model had no queues, so it could not show a replica filling up.
Moving a verification from a counter to its replica saves CPU, but moves it from [idle cores](counters-on-idle-cores.md) onto the way of every receipt.

So own replicas are now preferred only while six *have room*: their usual wait is within 25 ms of the best certificate's. That measure does not move when the others take over, and it fades while a replica is not asked.
A first form, with a median that moved by an eighth and did not fade, locked itself out again: 1% was vouched for with no queue at all.

| simulated: an own replica's mean queue, ms | 5 | 15 | 30 | 60 | 150 |
|---|---|---|---|---|---|
| Vouched for, %: none silent; one | 99; 93 | 99; 86 | 23; 28 | 2; 1 | 0; 0 |
| To a certificate with none silent, p50 in ms | 75 | 94 | 87 | 75 | 74 |

That run showed two more things, which were changed with it. None of the three was measured by itself on a fleet.

- **Ballots waited 1.4 s for their origin's verifier, at the p90, while other replicas had room.** A sealer takes its own usual wait as normal, so it stayed. A worker now refuses sealers once a ballot has waited 100 ms past its beat.
  We did not let its peers' queue count too, since three liars could then make every honest worker refuse.
- **Roots were left out just when CPU was short,** since a slow certificate was taken for a thin link. Computing them was 12% of a replica's verifying. A link that has lately carried 1 MiB in a second now keeps them.

## Square roots from the origin

The origin sends its three verifiers the 21 roots that decoding took, or 53 with three slots in escrow. A verifier checks each with one square and one product, and computes a vector of eight again if any fails.
So no hint changes a verdict, and the prototype's second pass over a failed run is not needed.

`VerifyBench 28 ABSENT 24` times the ways in turn. Four ran at once on crowded cores with AVX-512, so trust the ratios:

| µs a ballot, two runs each | with no roots | origin, which notes them | peer, which is given them | a counter that only reads |
|---|---|---|---|---|
| None absent | 128, 171 | 131, 172 | 115, 146 | 14, 19 |
| Three absent | 208, 258 | 227, 258 | 176, 216 | 39, 46 |

A peer saves 10 to 16%. Roots go only while the links are quick or wide, and no ballot waits for them.

## Screening

A replica on many machines spent 6% of its verifying on screening, with one bad ballot in a thousand. Each made the next 64 runs be screened, and a screened run left her signature's root out.
Now eight runs are, and each bad ballot renews that. With one forged ballot in 768, that was **no gain**: 1.10 and 1.02 times a clean run before, and 1.09 and 1.07 after. It stays, since every run now has all its roots.

## What is left

| share of verifying, % | none absent, runs of 24 | three absent, runs of 24 | none absent, runs of 256 as in an audit |
|---|---|---|---|
| The large sum | 45 | 51 | 38 |
| Decoding points | 16 | 22 | 16 |
| Scalars of the equations | 16 | 12 | 20 |
| Field products and squares, within those | 28 | 38 | 24 |

These are from async-profiler on `VerifyBench`. In a counter on many machines, SHA-512 was a fifth of the counting, and the format fixes it.
The [floor](arithmetic-near-its-floor.md#the-roofline) of products alone is 32 µs, or 4.2 s for an audit of 4.2 million ballots on 32 cores with AVX-512.

**The audit is no faster, and misses its 15 s.** The record has no roots, and each other idea is small:

| not built | by count or by the profile |
|---|---|
| Wider windows, or one sum for a whole bundle | 3% |
| Gathering the sum's rows by transposing vectors | Half of 6 to 9% |
| SHA-512 in lanes, for `Expand` | 3%, for our own code on secrets |
