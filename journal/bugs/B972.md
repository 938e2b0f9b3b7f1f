# B972: Authorities that restart before the board forget a logged extension

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Past the old deadline and with the board off, `vote` said that it was too late to begin, and the close showed as overdue. An early close was forgotten too.
- **Cause:** A server kept the hours in memory, and learnt them only from replicas. The counter's gauge went by its running count, which is empty until the board answers.
- **Fix:** Each process saves the proofs of the latest extension and of the close (`SavedHours`). A server also takes the deadline from its own counter, which covers one that was down, and a folder of an earlier release. The gauge goes by the saved count.
- **Test:** `LaterDeadlinesTest.afterARestartWithNoBoardItsServerKnowsTheExtension` failed before.
- **Cost:** Two small files, and a request each second from a server to a counter that runs apart.
