# B1101: The checker takes a typo in her seven characters

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With one wrong letter a test passed, and the checker then looked for another member's ballot. It said that the record held a ballot for her code, though she had not voted.
- **Cause:** The seven characters are her roll index, and have no check letter.
- **Fix:** The mark's link now ends in the first device's index. If hers differs, the checker asks for the characters again, and says that the check has failed if she had them right. It never shows or uses the first device's index, so a liar can only make it stop. A typo gets through only if a lying device guesses that very typo.
- **Not chosen:** A check letter, which the codes and letters of earlier releases lack.
- **Test:** `device-check.test.ts`, "a slip in her seven characters is noticed, and only she can mend it". `TerminalCheckerTest`.
- **Cost:** The link is 8 characters longer, so the voting site and the checker must be of one release.
