# Versions 1 and 2 make no new ballots

Their ballots leak in ways that no client or server can mend: [B99](bugs/B99.md), [B133](bugs/B133.md) and [B1109](bugs/B1109.md). No release since 0.5.0
sets such an election up. Their casting was still a second copy of the member, the sealer, the delivery rule and the page, which each change to casting had to keep working.

| option | verdict |
|---|---|
| Keep casting, and warn | Each new ballot leaks as the old ones do. A warning mends nothing. |
| Refuse to start a node on an old election that is open | Simple, but its receipts and its count would then need an old release. |
| Delete the casting, and keep all else | **Chosen.** Nodes start, give receipts, take a saved ballot, close and count. Their folders stay as 0.6.0 reads them, so the voting can be finished there. |

The rule has one owner, `Definition.makesBallots`. `Voter.begin`, `Sealer.open` and `MaskIssuer.issue` ask it, so no route can forget it. The old prover and sealer are gone in any case.

## Testing a verifier with no prover

The tests of verifying and counting need old ballots, many of them false in a chosen way.

| option | verdict |
|---|---|
| Freeze the bytes of each | Hundreds of ballots, over many elections that the tests draw. A new test could have no new ballot. |
| Move the old prover and sealer to the fixtures | 1,100 lines would stay, only elsewhere. |
| One fixture that holds every secret and writes a ballot directly | **Chosen**: `OldBallots`, about 130 lines, grown from the tests' own cheat. No member could use it, since it needs every authority's keys. |

The frozen vectors and records keep it honest: the same verifier must pass what the released programs wrote. `testdata/save-ballots` takes ballots that 0.6.0 made, which each old election's `finish` posts.

## What became of the tests

| tests | now |
|---|---|
| Four `Standby*Test` classes, which repeated the cluster tests; `SealerTest`, `VoterTest`, `CoercionTest`, `StandbyRuleTest`, `ShortPauseTest`, traces 0 to 63 | Deleted with the session and the rule that they tested. Version 3 has the same faults in `BoothTest`, `RelayTest`, `RelayLiesTest`, `SessionTest`, `EscrowSealerTest`, `EscrowVoterTest`, `KeyFileCoercionTest` and `LingeringTest`. |
| `WrappingTest`, `TrialOrderTest`, the relay's `RelayTest`, a request's signature, and the crowd's trials and just-in-time peers | They tested shared code through version 2, and now run on version 3. |

Making tables stays in `SetUp`, since the tests set up old elections with it. No command reaches it.
