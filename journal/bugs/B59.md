# B59: A board of one replica forks when it is put back from a copy

State: fixed

- **Found by:** a model, as the tester of the board
- **How it showed:** It logged that its folder was a copy, and was healthy at once.
- **Cause:** Readiness needed reports from n - 1 others, which is none.
- **Fix:** A joining replica needs at least one report. A lone one on a copy waits for `restore`.
- **Test:** `StartTest.aBoardOfOneOnACopiedFolderStaysUnready` failed, as the replica became ready. The first reproduction now stays `joining`, and exits with 0.
- **Cost:** A board of one can no longer be moved by copying its folder.
