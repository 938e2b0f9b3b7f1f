# One connection: the sealer as the relay

> **Partly replaced in 0.4.0** by [the line](../docs/spec/casting.md). The sealer still carries her wrapped masks and her ballot, and frames still hold no signature.
> A hello and a signed ticket have replaced `/ready` and the pass for the grace period. She opens her session at review, and not on arrival. Attempts no longer race.
> She never asks an authority directly: another one fetches a missing mask for her. Booths get wrapped masks too.

## The problem

A member at home opened about twelve TLS connections: seven authorities and several replicas. A handshake
costs a server 435 to 560 µs, more than a mask and a verification together. On 130 server cores that
design kept up at 4,500 voters a second and collapsed at 6,000. The first sketch, which had two model
reviews, was to let the sealer carry everything. This entry records where we left it, and why.
[spec/casting.md](../docs/spec/casting.md) has the result.

## What a relayed mask costs

CPU time on one AVX-512 core of a machine under heavy load (load 70 on 32 cores), one run each:

| µs | batch of 1 | 4 | 16 |
|---|---|---|---|
| A mask, unwrapped | 90 | 36 | 22 |
| A mask, wrapped | 146 | 67 | 67 |

The JDK's ML-KEM-768 takes 28 µs to encapsulate and 34 to decapsulate, and her two keys take 48 µs to
draw. So wrapping is about 250 µs a ballot at the servers, and saves ten handshakes or so. Nearly all of
it is ML-KEM, in the JDK's intrinsics. Each authority meets each key once, so there is nothing to cache.

A booth's connections stand and are pinned, so it pays for neither. It asks directly, unwrapped, and takes
the sealer's own mask in the open.

## Where we left the first sketch

| the sketch said | we built | why |
|---|---|---|
| The sealer passes her signed request on | It passes her index, `E` and her keys | See below |
| Reports of silence count in her first attempt only | They count in her first round, unless they would leave too few fresh slots | A voter whose sealer died would otherwise pay a time-out for each silent authority, in just the case that the reports are for. Three liars and a bad link are still a test |
| (nothing) | A pass for the grace period in every note | A member who came in time must be able to change sealer, or change her answers, after the close. A MAC needs no state, so it survives a restart and works at any of the authority's servers |
| Cut the nonce | `GET /ready` comes first at home | It is not a nonce. A hedge then costs a handshake and not a whole session, a busy server refuses before any arithmetic, and she learns her link's speed |

**No signature in a frame.** We asked what an authority gains by checking her signature on a relayed order.
A sealer that invents an order gets a new mask for a session that she never signs. One that swaps her keys
makes a note that she cannot open, since both keys are in its hash. Neither reads a mask of hers. Leaving the
request out saves six verifications a ballot. It also removes the replay problem at its root: no other
authority ever holds her request, and a frame has no allowance of hers to spend. The price is that one
authority can ask for masks without a credential, so each sealer's frames have a share of the queue.

**Replays at the sealer.** A nonce made every open newer than the last, at the cost of an exchange. Now
each open carries her clock, a member may hold four sessions at a server, and a fifth ends the one with
the earliest stamp. Refusing the fifth would have locked her out for half an hour after four changes of
mind. Ending the oldest by arrival would have let four held-back opens end her live session.

**The sealer posts only what it sealed,** once. Replicas judge a connection by its invalid ballots, so an
open relay would have let anyone spoil an authority's standing with the board.

## When to open, and when to commit

Opening at the review would hold no session while she reads. But her look-up then needs a connection of
its own, a slow sealer is met seconds before Cast instead of a minute, and the grace period cannot tell
that she came in time. So she opens on arrival, and comes back on a new connection if hers was closed.

She commits at the review, and reads the reply at once, so a lying authority is found before Cast. A
commit fixes her slots, which conflicts with trying missing authorities again at Cast. So with a slot
empty she holds the commit back. We first planned that she would ask the missing ones directly. At the
peak that sends a restarted authority 9,000 handshakes a second, from everyone who arrived while it was
down. Asking through the sealer costs it none, and brings new reports, so she waits for no time-out.

## Attempts race

A session lives at one sealer, so its steps cannot be hedged. But a whole new session takes a few round
trips, which is less than any safe time-out. So an overdue reply starts a second attempt, and the first
goes on. A short limit then costs some work when it is wrong, and never a session. She signs and keeps only
the first ballot. The sealers see independent commits, as they did after any restart.
