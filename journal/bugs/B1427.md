# B1427: With two registrars, `roll export --revoked` cannot take back a replaced code

State: open

- **Found by:** a model, as a tester of the fix of [B976](B976.md).
- **How it showed:** Both registrars replaced a stolen code after the last mirror. The board and registrar 2 lost their disks, and her backup was detached. Both named the member in `--revoked`, the restore put nothing back, and the stolen code voted. `repost` then failed, and registrar 1's `revoke`, `replace` and `add` all said to run it.
- **Cause:** `RecalledRevocations` signs for the code that each file gives her: the new one at registrar 1, and the old one at registrar 2. No amendment has both signatures.
- **Test:** `RestoredRollTest.twoRegistrarsTakeBackAReplacedCodeThatOnesBackupStillHas` is expected to fail.
- **Why it stays:** No fix was tried.
