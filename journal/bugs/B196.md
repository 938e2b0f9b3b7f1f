# B196: Mailing the uncorrected file again undoes a correction

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page.
- **How it showed:** The corrected file was saved under another name and mailed. The first was run again, and sent nothing. Her next code then went to the wrong address.
- **Cause:** A code's last note counted.
- **Fix:** Any note with another address outdates the register's.
- **Test:** `CorrectedAddressTest.mailingTheUncorrectedFileAgainUndoesNothing` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** An address that was changed and changed back must be given again.
