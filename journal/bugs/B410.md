# B410: Only a member's first lost change is seen and posted again

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** A restored board had lost two changes of one member. After a replacement and a revocation, `roll add` gave her a second vote. After two replacements, the repeat brought the revoked code to life and left hers dead.
- **Cause:** The fix of [B358](B358.md) kept one lost change for each member.
- **Fix:** A command for any such member posts all lost changes, everyone's, in their order. `add` refuses while any lost revocation leaves a code live. With two registrars one request holds them all.
- **Test:** `LostChangesTest.allAreRepeatedInOrderSoThatNoRevokedCodeComesBack` failed before: `add` was not refused. So did `twoRegistrarsRepeatAllOfHerChangesInOneRequest`. Both first reproductions pass.
- **Cost:** A replaced code is live between two of the posts, or until the next run if the command is interrupted there.
- **Tried and failed:** Posting one member's changes alone was weighed and dropped: her addition may rest on a revocation under another id.
- **Since:** The fix of [B500](B500.md) has replaced this one and its tests.
