# B1271: Two lying authorities can put enough of a chosen member's shares in escrow

State: fixed

- **Found by:** a model, as what the fix of [B1063](B1063.md) left.
- **How it showed:** With two seeds, two escrow slots give her answers to a future quantum computer, and she took two on her sealer's word. Three liars needed only one.
- **Cause:** She had no way to get a mask but through her sealer, so asking for more witnesses meant more sessions.
- **Fix:** Each escrow slot needs the word of t authorities, as a standby slot does in version 2, and by the same code. She fetches any other mask through helpers. Notes name whom their authors would not wait for, so as a rule they are her witnesses. [The design](../witnesses-for-escrow.md) has the options and figures.
- **Test:** `WithheldMasksTest` plays 2,000 seeded strategies of three liars. `OrElseTest.inVersion3TheyPutNoHonestSlotInEscrow` has a crowd, and the page's `relay.test.ts` real nodes.
- **Cost:** When an authority turns late, the orders then open wait up to 250 ms more and are made twice. A member whose sealer alone lacks a mask makes one more connection, and up to three if liars help. [Timed while sites fail](costs.md#while-sites-fail-with-the-fixes-of-b1271-and-b1520).
- **See also:** [B1522](B1522.md), for liars who make an authority late.
