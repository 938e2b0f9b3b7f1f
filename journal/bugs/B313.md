# B313: A restore never asks a named survivor that a notice has moved

State: fixed

- **Found by:** a model, as the tester of the operator's tools.
- **How it showed:** A moved worker had saved 21 entries, and its replica was named in `--without`. Three restores from a copy of 11 passed, and the board gave positions again.
- **Cause:** The operator's folder had no notices, so the first try went to the old address and was refused. The same round brought the notice, and the survey took that refusal to mean that the process was gone.
- **Fix:** A try counts only for the address that it went to. A process that has moved since is asked again, as one that was added is.
- **Test:** `AddedWorkerSurveyTest.aNamedReplicaThatHasMovedIsAskedAtItsNewAddress` failed with "the survey passed". The first reproduction passes: all three restores refuse.
- **Cost:** None.
