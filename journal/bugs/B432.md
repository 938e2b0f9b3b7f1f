# B432: One failed answer of a web host condemns a valid record

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** `audit` said "NOT valid", and `mirror --follow` exited at its start, after one answer that was cut inside its headers, or inside a body of no stated
  length, or after one 404 for the manifest. In tests, the monitor said `DIFFERS` of files that were cut so.
- **Cause:** An answer that only the connection's end ends was taken for whole, and a host with no manifest for a record with none. These are other ways into [B30](B30.md) and [B91](B91.md).
- **Fix:** Once a host has given such an answer, a wrong file from it is an error and no verdict. The monitor cannot check such an answer if it is a beginning of the right file.
  A host without a manifest gets no report, also if it loses it during the audit. A host that serves the manifest is still believed when it answers 404 for another file.
- **Test:** `NoVerdictTest.anAnswerThatStatesNoLengthIsCut` and `theHostBeginsToAnswerEverythingWith404`, and two tests of `FinishedSiteTest` on files that may have been cut.
  All 17 cases got a verdict before.
  The first reproduction now exits with 0.
- **Cost:** A damaged file on a host that never states lengths gives an error in place of "NOT valid". `--follow` tries a mistyped path for ever, with a message.
