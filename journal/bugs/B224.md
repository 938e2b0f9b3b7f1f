# B224: A node to which there is no route is taken for a stopped one

State: fixed

- **Found by:** a model, by reading
- **How it showed:** Only in a test. `restore` and `start-late` gave a node that was named in `--without` no time to answer if there was no route to it. A sequencer that had just started did not give such a witness its 3 s either.
- **Cause:** `HeadSurvey.wasRefused` took every failure for a refusal but three kinds.
- **Fix:** It asks `Unreachable.refused()`, which is true only if the machine was reached.
- **Test:** `AddedWorkerSurveyTest.aNamedReplicaToWhichThereIsNoRouteYetGetsTheWholeWait`, in which the replica was not heard before.
- **Cost:** Those commands wait their whole time for a named machine that is gone, and a start waits 3 s for one.
