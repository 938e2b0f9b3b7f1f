# B264: A restore never hears a survivor whose answers take over 3 s

State: fixed

- **Found by:** a model, as the tester of the fixes to `status` and `mirror`.
- **How it showed:** One replica alone had 20 of 30 ballots with receipts, at a round trip of 3.2 s. Named in `--without`, it was never heard, and an older copy was restored.
- **Cause:** The survey asked again for all of `--wait`, but dropped each try after 3 s. The fix of [B151](B151.md) had left that.
- **Fix:** Tries overlap, and each has the whole wait.
- **Test:** `AddedWorkerSurveyTest.aNamedReplicaWhoseEveryAnswerTakesFourSecondsIsHeard` failed, as nobody was heard, while each try was cancelled after 3 s. The first reproduction passes: the restore refuses.
- **Cost:** None.
