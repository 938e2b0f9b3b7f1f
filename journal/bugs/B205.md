# B205: Workers that are gone delay a server's news of an extension or the close

State: fixed

- **Found by:** a model, by reading `CloseWatch`
- **How it showed:** With ten replicas that each had eight added workers that were gone, a server's polls soon went to those alone. By the
  code that lasts 2.5 s for each such worker, and then the turn comes round. So nothing was hidden for good, but a server could refuse members for 20 s after an extension was logged.
- **Cause:** A server asked one worker of each replica in turn, and took the same number in every replica. A notice cannot remove a worker.
- **Fix:** Each second it asks every worker of the next f + 1 replicas. It does not verify again an extension that it knows.
- **Test:** `CloseWatchTest.everyPollReachesAnHonestReplicaThoughMostWorkersAreGone`, in which the third poll reached 1 replica of 4 before the fix. It was not shown on separate processes.
- **Cost:** With w workers in a replica, w times as many small requests: under one a second from each server to each worker, with ten replicas.
