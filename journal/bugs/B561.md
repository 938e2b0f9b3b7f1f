# B561: The code of a newcomer who gets her old id is addressed to her

State: fixed

- **Found by:** a model, as the tester of the fix of [B500](B500.md). No release had it.
- **How it showed:** `01` became `N1`. `roll add 01 --another-person --out` then wrote a code with her name and e-mail address, so the mailer would have sent her a second one.
- **Cause:** The record that she left behind looked like that of a revoked member, whose details return with her.
- **Fix:** An id that was given up passes on no details.
- **Test:** `NewIdTest.theNextHolderOfHerOldIdInheritsNothing` failed before.
