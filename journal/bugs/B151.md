# B151: A node in `--without` gets one try of 3 s, so a slow survivor is not heard

State: fixed

- **Found by:** a model, as the second tester of the operator's tools, by reading.
- **How it showed:** A survey passed over a named replica whose worker missed the first request. One dead worker makes an operator name a live replica, so `restore` could drop what only that replica had committed.
- **Cause:** The survey ended as soon as every silent process was named.
- **Fix:** A named process has the whole `--wait`, unless it refuses the connection.
- **Test:** `AddedWorkerSurveyTest.aNamedReplicaThatIsSlowGetsTheWholeWait` failed, with nobody heard.
- **Cost:** With a named machine that is gone and refuses nothing, `restore` waits out `--wait` up to four times, 80 s by default, where it took 12 s. That follows from the limits, and was not measured.
