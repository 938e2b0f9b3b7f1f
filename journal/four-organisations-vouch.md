# Four organisations vouch for a ballot

## The problem

In 0.6.0 a ballot was verified about eight times: by four replicas, and by the four counters whose own replica was not among them.
Counters took 700 µs of the board's 2,870 (`BoardBenchmark` with real counting, 60 ms apart, 2,400 a second, eight shared cores with AVX-512).

## The rule

It applies where the definition makes an authority and a replica one organisation. That replica is an *own replica*. Below, t is the threshold.

1. An origin asks own replicas to verify before the others, while half again as many as it needs are quick: six of them.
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
| **Prefer them while six are quick** | Chosen. In an outage the work is spread as before, and counters verify what they must |

The prototype took counters from 629 to 765 µs a ballot to 207 to 294, and the whole board from 2,870 to 2,400, on the rig above.
