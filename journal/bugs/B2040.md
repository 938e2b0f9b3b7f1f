# B2040: The desk deletes the only copy of codes that were never sent

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The organiser ticked the box and pressed **Delete this desk's copy of the codes** before any mailing. Forty members were left with ten spares.
- **Cause:** The box was the only guard. Nothing recorded whose code had gone out.
- **Fix:** The step asks `CodeDeliveries`, and names those who have been sent nothing. See [the decision](../who-has-a-code.md).
- **Test:** `DeskStepsTest.theCodesAreKeptUntilEachHasGoneToItsMember`, `DeskModelTest`.
- **Cost:** About 20 bytes in the log for each code.
