# B121: A withdrawn time comes back to a rebuilt authority, and holds the close

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** An authority withdrew a time. It was then moved as the manual says, or rebuilt, and waited for that time again.
- **Cause:** The signature was everywhere, and the withdrawal in one file beside the keys. With no hold, every signature of its own stood.
- **Fix:** The hold is also signed, as one `Stance` for each time. The command writes those to the election folder and posts them to every counter, and counters exchange them as they do signatures. A waiver names the signing that it cancels, so an old one cannot cancel a later one.
  Where the hold and a stance differ, the counter waits. So a hold from a backup, or from an old data folder, no longer closes the election too soon either ([B1302](B1302.md)).
- **Test:** `ClosingTest.aWithdrawalOutlastsHerMachine` failed before. `OwnHoldTest` has the other cases, and `model/moving.pml` checks the rule.
- **Cost:** Two more requests from the command to each counter and one more post, and one more request between counters every 10 s.
- **Tried and failed:** With no hold, a counter took its own signature from nobody. One that had not withdrawn then closed too soon ([B970](B970.md)). On paper: one signed hold, of which the latest wins. An old withdrawal would then cancel a time that it had never heard of.
