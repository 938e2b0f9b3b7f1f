# B10: `--request FILE` overwrites any file

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** `--request roll.secret` left a request of one line in place of the registrar's secret.
- **Cause:** The request replaced whatever had its name.
- **Fix:** The place is checked before anything is journalled: it must be outside the public folder, and hold nothing or earlier requests. A search of all writers found three more of the kind, which now refuse too: `keys new` with a card that a link makes the key file, `mirror` into a folder with a `roll` or the like of its own, and `result` over another result's files.
- **Test:** `TypedPathsTest`: `aRequestReplacesNothingButARequest`, `aCardDoesNotReplaceItsKeysThroughALink` and `aMirrorOrAResultReplacesNoFileOfSomethingElse`. Each command succeeded before. The first reproduction passes.
- **Cost:** `result` needs a new folder for another election.
