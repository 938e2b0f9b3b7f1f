# B926: After a kill, a sent code stays in the register, and the desk's log in a side file

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The desk was killed within 5 s of a sending, and `roll add` printed her live code. `roll.secret.desk-wal` held part of the log.
- **Cause:** A sent code is erased at the desk's next turn. The desk's file has a write-ahead log.
- **Fix:** A code is erased before any page says that it was sent. The desk's file has a rollback journal, which lasts for one write.
- **Test:** `MemberRowTest.aCodeIsErasedOnceItIsMailed`.
- **Cost:** One more transaction for each new code. Each search and view waits until its line of the log is on disk.
