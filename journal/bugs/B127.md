# B127: `--without` silences a replica that answers, and a restore drops its ballots

State: fixed

- **Found by:** a model, as the tester of the board's fixes.
- **How it showed:** A replica had added a worker and switched it off, so `restore` advised `--without` for it. It then restored 4 entries, though that replica said that it had committed 7, and left its sequencer unretired.
- **Cause:** One option meant both "need not answer" and "is not believed".
- **Fix:** `--without` excuses silence only. `--disbelieve` sets a replica's word aside. An own sequencer that answers is always retired.
- **Test:** `RestoreLossTest`: `ballotsThatASurvivorCommittedPastItsSavedHeadAreRestored` and `aReplicaThatAnswersIsRetiredThoughItIsNamedAsAbsent`. Both failed before. The first reproduction was rerun, and passes.
- **Cost:** One more option.
