# B44: One bad sector stops a replica at every start

State: fixed

- **Found by:** a model, as the review of the board, as the tester of the board, and from the project's own journal.
- **How it showed:** an unreadable sector in `head`, `stamp` or `owner`, or at the end of a sequencer's file, ended every start with "Input/output error". A certified block that was damaged in every journal stopped the board for good.
- **Cause:** those reads were strict. A damaged journal was rewritten with nothing kept of its damaged records.
- **Fix:** the small files, and `notices`, are read as far as they can be, and `head` is moved to sound sectors. A tail that is still unreadable after a second is cut like a damaged one. One that has become readable still ends that start, since it may be whole. The journal keeps its remains until its next compaction, and a block that consensus lacks is merged from them, as committed ones are.
- **Test:** `BadSectorTest` and `RecordLogTest.aLastPageThatTheDeviceCannotReadIsCutLikeAnyDamagedTail`, which failed with "Input/output error", and `StartTest.aBlockThatIsNotCommittedYetAndIsDamagedInEveryJournalIsPiecedTogether`, with "the board never goes on". The script for the small files passes, once it looks for the segment by size: after a restart the first one is now gone. The reproduction for a sequencer's tails was not rerun.
- **Cost:** a second more at a start, for each file whose tail is unreadable.
