# B2421: A worker in a process of its own never goes on duty

State: fixed

- **Found by:** `NoticeCommandTest.anAddedServerAndWorkerAreUsedByBoothsMembersAtHomeAndOtherNodes`, whose added worker got no ballot.
- **How it shows:** On real sockets a replica names only the worker in its sequencer's process, or none. Sealers then post to one worker of each replica, however many it has.
- **Cause:** A worker reports its load in a header, and a port hands on only the headers that it lists. The simulators' network hands on all.
- **Fix:** That header is listed.
- **Test:** The same test now waits until the added worker is on duty.
