# B2042: The desk's log is untrue

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** "New code: Failed" stood for a code that was revoked, and "Done" for a download that failed. A promotion read as a new password. "Approve" did not say what. After a restart, a refused close read "Press its button again".
- **Cause:** Any exception meant "failed", and a download was logged before it began. A restarted desk showed every ending but "done" as cut short.
- **Fix:** `Ending.after` tells a refusal, a code that was made and not sent, and a change whose fate is unknown. Pages and commands both use it. A press that starts nothing is logged as refused, and no longer hides how the step last ended. A step's details are still not kept over a restart, since they can name members.
- **Test:** `DeskStepsTest.theLogDoesNotCallAChangeOfCodeFailed`, `theLogSaysWhatWasDownloadedGivenAndApproved` and `aRestartChangesNoStepsEnding`.
- **Cost:** None.
