# B1427: With the board and a registrar's file lost, a replacement is not put back

State: open

- **Found by:** a model, as a tester of the fix of [B976](B976.md).
- **How it showed:** Both registrars replaced a stolen code after the last mirror. The board and registrar 2 lost their disks, and her backup was detached. The restore put nothing back, even with `--revoked`, and the stolen code voted. `repost` then failed, and registrar 1's `revoke`, `replace` and `add` all said to run it. A sole registrar cannot put back a replacement or an addition that she only remembers, either.
- **Cause:** An amendment needs every registrar's signature, and each file has only her own. `roll export` can sign a revocation again, and no other change.
- **Test:** `RestoredRollTest.aReplacementThatOnlyTheFirstRegistrarHasIsPutBack` is expected to fail.
- **Why it stays:** No fix was tried.
