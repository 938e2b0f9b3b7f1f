# B1080: A restore completes an interrupted change of code, and no step names the member

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The board lost its disks as she asked for a new code. After the restore her old code was revoked, and she had been sent no other.
- **Cause:** A restore puts interrupted changes back, since they may have been logged, and the registrar was warned only of lost ones.
- **Fix:** `roll export` names each such member, and the restore's last step is to repeat those changes.
- **Test:** `RestoredRollTest.aRevocationThatHerBackupLacksIsSignedAgainOnHerWord`.
- **Cost:** None.
