# B1122: The desk's log says "Done" of steps that failed

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A refused close, mailing or check was logged as done, with the step's key under "Member id". Each change of staff had two lines, and `roll revoke` none.
- **Cause:** The line ended when the step had started.
- **Fix:** The line ends when the step does, as done, failed or stopped. After a restart, the step's page says if it had not finished. `CommandLog` adds what `roll replace`, `add`, `revoke` and `correct` do, once the desk has a file. That file has format 2, and older ones are migrated when they are opened.
- **Test:** `DeskDraftTest.theLogDoesNotCallAFailedStepDone`, seen failing, `DeskPrepareTest` and `DeskPagesTest`.
- **Cost:** Earlier releases cannot open the desk's file afterwards. In their lines, "Done" still means that the step was started.
