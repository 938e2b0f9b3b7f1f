# B1061: `status` can pass a stuck board, and sound replicas blame the network for a slow disk

State: fixed

- **Found by:** models, as testers and by reading.

| fault | cause | fix | test |
|---|---|---|---|
| The probe passed while consensus heard nobody | It showed only that links work. | A sequencer takes part in a probe only with peers whose consensus messages it has read in the last 30 s. | `ProbeTest.itFailsWhileEveryLinkWorksAndConsensusHearsNothing` |
| `/health` said `ok` during a long bundling pass | Missing bundles were counted only as a pass began. | After 3 s of a pass, every bundle that is not written counts. | `BundlerTest` |
| A replica of the old release was `up` | See [B975](B975.md). | | |
| Sound replicas said `cut_off` for a worker's slow disk | Only sequencers reported their syncs. | Workers report theirs too (`WorkerDisks`). That was in place when this page was first written. | |

The probe still orders nothing, for [the same reasons](../measured-health.md) as before.
