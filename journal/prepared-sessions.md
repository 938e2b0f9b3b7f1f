# The cost of a seal

## Where it goes

`CastingBench`, in the tests of release 0.3.0, gives one server its share of an election: 600 sessions and 4,200 masks a second, with no sockets. On
a heavily loaded AVX-512 machine that cost 1,050 to 1,130 µs a session, and a profile showed:

| part | share |
|---|---|
| Fixed-base terms | 48% |
| Checking requests' signatures | 14% |
| `d_j E` for masks | 9% |
| The bit equation | 5% |
| The sealer's random values, from their seed, three times | 4% |

Signing slots, nonces included, was 6%. The guess had been that empty vector lanes were the cost, and that
preparing sessions in bulk would save a millisecond. But lanes share the digits of one scalar, so a long sum fills
them alone. Only fewer terms cut the largest part.

## What changed

| change | terms |
|---|---|
| `sum b_q U_q` is the sum of the `B_q`, less one multiple of `H` | 18 fewer, of the sealer's 126 |
| A sharing of zero has `(t - 1) L` coefficients, and each gets one precomputed base | 8 fewer |
| The voter's `a_q K_q - 2 a_q B_q` is one term | 18 fewer, of her commit's 92 |

The other 86 terms that need nothing from the voter are now made 16 sessions at a time on a thread of their own. That
is for her wait more than for CPU: an open takes no arithmetic but its mask, and a commit only the residues. A session
holds four more points until its commit.

The client's steps share one queue, and a batch's voters used to wake when all of it was done. A signature of 10 µs
waited for other voters' commits of 250. Now a batch runs its steps cheapest first, and each step's voters go on at once.

Three runs each, in turn, at 3,000 a second in booths with faults, on a quiet 32-core machine that this rate saturated:

| ms a ballot | before (4d70aa3) | after (a31539f) |
|---|---|---|
| Authorities, counters and compiling included | 6.05 to 6.63 | 5.74 to 6.15 |
| Voters | 3.73 to 4.36 | 3.71 to 3.87 |

The ranges overlap, so those runs do not show a gain. They were short, and much of their CPU went on compiling.

## Not built

- **Prepared signing nonces.** They would save part of that 6%. But a nonce hashes its message so that a restored
  virtual machine cannot use one twice, which would give the signing key away. A prepared nonce cannot.
- **Masks without a signature in booths.** It would save about a tenth, and leave nothing to hold a flood to a credential.
- **Wider tables,** at first. Five-bit digits save an eighth of the additions and double the constant-time look-up, which
  was a quarter of an addition. They paid [once the look-up was cheaper](server-cost.md#what-was-tried).

## A deep stock

The stock held 192 sessions, so the peak paid for all of its own. Now an idle server fills up to an eighth of its heap. That moves work and saves none, and whatever is left at the close is wasted, so the roll bounds it too.
A session is one array of 800 bytes, where it was some 40 objects. Its open decodes four points again.

A stock that filled only while idle would drain on the long ramp before the peak. One that grew whenever CPU was spare would charge a moderate load for sessions that nobody may take. So it grows when idle,
is replaced while CPU is spare, and is spent otherwise. At first that meant under half of the cores, [which was wrong](arithmetic-near-its-floor.md#a-full-server-did-not-know-it).

In one drill with JVMs sized for one core, it grew to its limit of 12,500 in 45 s. Under load its thread then took no CPU, and it was full again 10 s after. A drill that starts at once has next to no stock.

### A machine that is put back from a snapshot

It would give each prepared session to a second member. Say a coercer is that member.

| he gets | by | with which |
|---|---|---|
| `blind` | subtracting his `f~` from his `f` | he gets her `f~` from her logged ballot, and tests it against his program's |
| `k` | a wrong residue | he has every hidden part of her masks |

Either catches her lie, as a sealer that keeps records does. Neither reads a ballot without her help, since secrecy never rested on the sealer. No key leaks, because signatures hash their messages into their nonces.

| guard | verdict |
|---|---|
| Mix her request into the secrets at the open | It works for `k`. But the prepared points are those of `blind`, and changing that costs most of what preparing did |
| Watch for a jump of the clock | A restored guest need not see one |
| A counter on disk | It goes back too |
| The hypervisor's generation id | Not every host has one |
| Peers remember the session ids | State for every session, at every server |
| **Peers remember the highest mark of each run** | Chosen. No session is delivered without their notes, so the check is on the only path out |

A mark has a tag, or one lying peer could empty every stock. It has the time in nanoseconds too, so that a restored run which has counted past the lost one still knows a strange mark.
A coercer can read `E` in the lost run's ballots, so a session takes no commit until it has been delivered.

That guard trusted a peer that had restarted, and let an open session repeat a step. [B661](bugs/B661.md) has the fixes, and what is left.
No real snapshot was restored: the tests run two guards from one key and one past.

**The first guard did nothing on real sockets.** Its tests passed on the network in memory, but the HTTP server gave handlers no header except `range`. `SocketsTest` now follows a mark there and back.
