# B1382: No alert told of a disk that is nearly full, or slow

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `/health` warned of too little room, and no shipped rule looked at that. The first alert would have been `QuorateDown`.
- **Cause:** The rules went by a node's state, and these two faults leave it `ready`.
- **Fix:** `QuorateDiskNearlyFull` and `QuorateDiskSlow` go by `quorate_fault`.
- **Test:** `alerts-test.yml`, which `DeploymentTest` runs. It fails with the old rules.
- **Cost:** None.
