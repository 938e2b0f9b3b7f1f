# B512: The result calls an authority that was dead "Not used"

State: fixed

- **Found by:** a model, testing release 0.5.0
- **How it showed:** `result.html` had the same words for an authority that never opened and for one whose opening was not needed.
- **Cause:** The result knew only whose openings were used or wrong.
- **Fix:** `result` notes whose openings the audit has passed. The page says "Opened, and not needed" or "No opening in this record", and `result.json` has `opened`. The four translations are a model's.
- **Test:** `ResultFilesTest.anAuthorityThatNeverOpenedIsToldFromOneThatWasNotNeeded` came with the fix.
- **Cost:** A copy of the record that was made before a late opening gives another row for that authority. The words allow for that.
