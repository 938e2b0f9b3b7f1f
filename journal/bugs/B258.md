# B258: A batch waits twice for a worker that hangs

State: fixed

- **Found by:** the simulator, in seed 5095796, the one failure of 100,000.
- **How it showed:** A batch took over 3 s after the faults had ended. One replica was down, a needed one had a hung worker, and the request to its other worker had been lost.
- **Cause:** When both requests had timed out, the hung worker was asked first, and was given the full patience of about a second again.
- **Fix:** A worker that has been late with a batch is asked again, but the others are asked too.
- **Test:** `BatchCertifierTest.aWorkerThatHasLetABatchTimeOutIsNotWaitedForAgain` and `SimulatorTest.aHungWorkerIsNotWaitedForTwice` both failed. It was not shown on real nodes.
- **Cost:** After a time-out, a batch may go to more workers at once. Not measured.
