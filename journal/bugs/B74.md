# B74: One changed bit in a mirror's result turns the status page

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** With `"yes":[1]` changed to `"yes":[3]` in `record/result`, a new device was shown "Carried" for a lost motion, with
  every authority up. `mirror`, `audit`, `monitor --page` and the second verifier all exited with 0.
- **Cause:** The page took the mirror's file and asked nobody else. The mirror never looked at a file that existed, and no check knew of it.
- **Fix:** The page always asks the authorities, and prefers what t agree on, also over what the device has stored. `mirror` writes `result` and
  `positions/` anew in each run. It removes `result` before the head moves, so a file that is there must be the count under the current head,
  and a check needs no allowance for a stale one. `audit` and the second verifier exit with 3 for a wrong file, and still call the record valid.
  `monitor --page` audits the site's record and compares. If the head moved meanwhile, each says that it could not tell.
- **Test:** `FinishedSiteTest`, which changes each file of a site in turn, and `result.test.ts`. Both failed before, with the changed count
  shown or passed. `beside.test.ts` covers both verifiers' exit status, and failed with 0 for 3 when the second verifier's check was taken out. A change under `positions/` is B169.
  The first reproduction now exits with 0.
- **Cost:** Each run of `mirror` on a finished election, and each later opening, is one audit. `monitor --page` audits the site's record once for
  each head, over the web. Where the authorities' machines are gone and drop packets, the result comes up to 5 s later. Not measured.
