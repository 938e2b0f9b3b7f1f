# Journal

Why Quorate is built as it is: each problem, the options tried with their numbers, and the wrong guesses.
Figures here are those of their day. The current ones are in [performance](../docs/performance.md).

Commit 306a9bf, tagged `baseline`, was the first to run a whole election. Later versions are measured against it.

| file | subject |
|---|---|
| [ballot-protocol](ballot-protocol.md) | How a ballot is shared, proven and sealed, and the pitfalls that became tests |
| [group-arithmetic](group-arithmetic.md) | A ristretto255 of our own, shaped for batches |
| [scalar-against-vector](scalar-against-vector.md) | What the Vector API gains, and its traps |
| [consensus-choice](consensus-choice.md) | Simplex, with dead leaders skipped early |
| [restart-recovery](restart-recovery.md) | How a replica rejoins without trusting its disk, and what makes a cold restart slow |
| [simulator](simulator.md) | What seeded faults found in consensus and the sequencer |
| [record-and-receipts](record-and-receipts.md) | The tree, heads, receipts and fork evidence |
| [reading-the-log](reading-the-log.md) | Following the log from replicas that may lie |
| [booth-batching-and-overload](booth-batching-and-overload.md) | How an authority batches requests, and whom it refuses |
| [counting-and-opening](counting-and-opening.md) | Counting each ballot once, and opening only one log |
| [retries-and-hedging](retries-and-hedging.md) | The client's retries, and the collapse that shaped them |
| [voting-in-a-browser](voting-in-a-browser.md) | The voter's side in a page, with never a second ballot |
| [set-up-by-files](set-up-by-files.md) | Set-up with no dealer or service, and reading member lists |
| [roll-and-tables](roll-and-tables.md) | Holding the roll and tables of millions of members |
| [audit](audit.md) | Streaming a whole audit, and records spoiled to test it |
| [second-verifier](second-verifier.md) | What a verifier written from the specification found missing in it |
| [drills](drills.md) | How drills check, lie and scale, and what they found |
| [who-verifies](who-verifies.md) | Every replica verifying, against f + 1 of them |
| [batch-size-against-wait](batch-size-against-wait.md) | The replicas' pace, and when a slower one waits less |
| [one-machine-limit](one-machine-limit.md) | What limits one machine, the baseline, and a connection for each voter |
| [board-data-path](board-data-path.md) | How ballots reach the log, and what a worker keeps and refuses |
| [kestrel-on-many-machines](kestrel-on-many-machines.md) | From a p99 of 905 ms to 245, power loss, and 30,000 a second |
| [congested-connections](congested-connections.md) | Four faults that showed only when a connection was full |
| [second-elections](second-elections.md) | Why setting an election up twice must not reuse its standby masks |
| [fuzzing](fuzzing.md) | Fuzzing every decoder |
| [independent-check](independent-check.md) | The promises, checked by a harness that shares no code with the drills |
| [review-of-version-2](review-of-version-2.md) | What a model review of version 2 found, and what it left out |
