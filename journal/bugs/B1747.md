# B1747: With the backup on a share that has no private modes, nobody can sign in

State: fixed

- **Found by:** a model, as a tester of the fix of [B1611](B1611.md).
- **How it showed:** The backup's disk was attached, and showed every file as readable by all. Each sign-in was told to attach it. A damaged `.desk` file there did the same.
- **Cause:** The desk waited for a comparison that could never succeed.
- **Fix:** It waits only while the backup itself is out of reach. If the copy there cannot be used, its output says that the staff are in no backup.
- **Test:** `AbsentBackupTest.aCopyThatIsThereAndCannotBeReadKeepsNobodyOut`.
- **Cost:** With a snapshot put back and a damaged copy, a removed clerk can sign in ([B1746](B1746.md)).

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
