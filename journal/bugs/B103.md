# B103: Saving the list during a mailing sends one member another's code

State: fixed

- **Found by:** a model, as the tester of the clients.
- **How it showed:** `codes.csv` was saved in place while `mail send` ran. One member got her neighbour's code, 49 were mailed twice and 49 never, and it exited with 0.
- **Cause:** The run reads the file as it goes, for hours, so a row could be spliced from two versions. The check was of an earlier reading.
- **Fix:** `SteadyList` keeps a hash of each row of the checked reading, and gives no row that differs. The run then stops with its report. `mail letters` and `roll issue` read through it too.
- **Test:** `RelayTroubleTest.aListThatIsSavedDuringTheRunStopsItBeforeAnyWrongMessage` ran to its end before.
- **Cost:** 8 bytes of memory for each row, and one more reading in `roll issue`. Not timed.
