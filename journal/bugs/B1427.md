# B1427: With the board and a registrar's file lost, a replacement is not put back

State: fixed

- **Found by:** a model, as a tester of the fix of [B976](B976.md).
- **How it showed:** Both registrars replaced a stolen code after the last mirror. The board and registrar 2 lost their disks, and her backup was detached. The restore put nothing back, even with `--revoked`, and the stolen code voted. `repost` then failed, and registrar 1's `revoke`, `replace` and `add` all said to run it. A sole registrar cannot put back a replacement or an addition that she only remembers, either.
- **Cause:** An amendment needs every registrar's signature, and each file has only her own. `roll export` can sign a revocation again, and no other change.
- **Fix:** Each of two registrars keeps the whole entry: the second when she signs it, and the first before she counts it as logged. So either file alone puts any change back, by a restore or a repost. A file of an earlier release fetches its entries at its first command. If the board was lost before that, the other registrar is shown those changes and signs them again (`OthersList`). A replacement that no file saw logged is named in `roll export --replaced`. A lost addition lets no code vote, and is made again after the restore.
- **Test:** `OneFileSufficesTest`, and in `RestoredRollTest`, `aReplacementThatOnlyTheFirstRegistrarHasIsPutBack` and the next two.
- **Cost:** With two registrars, one more question to the board and one more line for each amendment. Version 3 of the list. Two options, since only a person knows of a change that no file holds.
- **See also:** [B1550](B1550.md) and [B1551](B1551.md).
