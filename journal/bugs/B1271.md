# B1271: Two lying authorities can put enough of a chosen member's shares in escrow

State: open

- **Found by:** a model, as what the fix of [B1063](B1063.md) left.
- **How it shows:** With two seeds, two escrow slots give her answers to a future quantum computer, and she takes two on her sealer's word. The second liar's note can also confirm three.
- **Test:** `WithheldMasksTest.twoLiarsCannotPutTwoSlotsInEscrow` is expected to fail.
- **Why the same fix does not reach it:** Against three liars she would need t authorities' word for even one slot, as in version 2. One authority that is a little late would then send every member to four sealers. That was not built.
