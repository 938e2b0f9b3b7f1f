# B315: A witness's head that up to f replicas have heard is not passed on

State: fixed

- **Found by:** a model, as the tester of the operator's tools.
- **How it showed:** A board went back to snapshots. One replica of four heard the counter that had saved more, which then went down. The other three started, and gave five positions again.
- **Cause:** The replica kept the head without its signatures, and only a restore asked for it.
- **Fix:** It keeps the signed note, and each starting sequencer asks the others for theirs, as it asks the witnesses. A sequencer that has answered is not asked again, so a head that it hears later is not passed on: that remains part of [B7](B7.md).
- **Test:** `WitnessTest.oneReplicaThatHasHeardAWitnessStopsThoseThatStartLater` failed with "it never came to be that it names the witness". The first reproduction passes: no replica goes on.
- **Cost:** One more request to each sequencer at a start, which waits up to 3 s for a silent one. Not measured.
