# B1607: Paper counts that the user may not read are taken for none

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** With another user's private `paper` in a local record, `audit` said that no paper counts were there. A `result` or a copy's `checkpoint` went unchecked alike.
- **Cause:** A web host's 403, which often means a missing file, and a disk's refusal were one exception.
- **Fix:** Only the host's, `HiddenOrMissing`, counts as no file.
- **Test:** `MirroredPaperTest.countsThatCannotBeReadAreNotTakenForNone`.
- **Cost:** None.
