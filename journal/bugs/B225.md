# B225: `mirror --saved --follow` never writes the tail

State: fixed

- **Found by:** a model, as the reader of the documents
- **How it showed:** It ran on, and its copy had no `tail`.
- **Cause:** The tail was copied after the last update, and a following mirror has none.
- **Fix:** The two options are refused together. A restore needs one copy of a board that stands still.
- **Test:** `RestoreCommandTest.aMirrorThatWouldNeverWriteItsTailIsRefused` ran until its time limit before.
- **Cost:** None.
