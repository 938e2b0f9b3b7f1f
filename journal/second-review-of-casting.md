# A review of what followed 0.6.0

Model-reviewed, by reading, in half an hour. The reviewer wrote none of the code. Only the three bugs and the restored tests were run.

## Casting

| part | question | verdict |
|---|---|---|
| [Hidden seeds](cheaper-sealing.md#hidden-seeds) | Does an authority learn more? | **Yes: [B2390](bugs/B2390.md)**, now fixed |
| | Can an honest authority be blamed? | No. Its note opens only under its seed's hash, or with a seed that it computed, and a revealed `k` must give every hash |
| | Can a helper choose a seed, to learn a whole mask? | It learns one for a new serial. Nobody then has that serial's true residue, so an honest sealer will not seal it |
| Halves | Can a part of small order leak, or change a sum? | No. Both clients double an eighth twice, and the sealer encodes only doubles |
| Kits | Can one serve twice? | Only as a session can, in [B661](bugs/B661.md). It leaves the stock under a lock, and goes before the sessions do. A revealed `k` shows nothing of it |
| Roots | Can one change a verdict? | No. Each lane in use must give `w root^2 = 1`, and the sign cancels |

## Vouching

[The argument](four-organisations-vouch.md#why-it-is-safe) holds, but the code flagged a batch by its digest alone: **[B2391](bugs/B2391.md)**, now fixed.

[B2260](bugs/B2260.md) costs what its page says. It matters only after a quorum was put back from snapshots, if the one witness stays silent for 30 s and returns just after the close.

## The standing service

| attempt | verdict |
|---|---|
| One vote's message in another | Calls and acceptances sign the vote's id, which is the definition's salt. Keys are new for each vote |
| Seating a stranger, or one organisation twice | A rule lists whole lines. No two lines of a request share a name, an address or a key |
| A partner's false keys | Cards have no proof of their keys, and the organiser sees the others' first. That was the way to B2390 |
| Replays | A step that does not fit the stage is ignored. An erased vote keeps its folder, so its request makes no keys |
| Putting off erasing | **Possible.** A vote with no result is never erased, and its organiser can overfill the disk quota. `status` says so. The threat model had denied this |
| Leaving honest organisations out | **Possible.** She can withhold the last step from three, so that every ballot has three escrow slots. The audit shows it. It is now in the threat model |
| One vote's trouble | Handshakes and the heap are shared, as the manual says. An overdue vote no longer counts towards `--most-votes` |

## Fault tests

Each test name that went was compared with its successor's name. Only a sample was compared limit by limit: the slow uplink, the held post, late alarms and the growing sealer kept theirs.

| test | finding |
|---|---|
| `OpenPostsTest.aSealerWhoseWorkersAreAllSilentFindsTheirSiblings` | Its fault was made milder. The old one is back, and **failed: [B2392](bugs/B2392.md)** |
| `EscrowRuleTest`: every helper fails; running out of helpers | They had no successor. Both are back in `SessionMasksTest`, and pass |
| `SlowSealerTest.sheStaysIfMoreAreNamedThanABallotCanGoWithout` | No successor by name |
| `LineTest`: one place for a credential; an old ticket again and again | No test now has one credential take many places in the line |
| With no lights: B950's limits, three silent sealers, the calls among silent servers, the close's wait | Weaker, under [B2220](bugs/B2220.md) |
| `PostingTest`'s stuck board | It no longer counts the copy at an authority. It now checks again that she leaves every copy |
| `BoardReturnsTest`'s sealer that reaches no replica | She asks a replica on four authorities' word, and did on one's |
| `PlantedLoopsTest`: never cancelling; shared loops | Deleted, since the planted faults broke no bound. So nothing shows that those two bounds can fail |
