# B1431: A lying device escapes a test if she is talked into "yes"

State: fixed

- **Found by:** a model, as the reviewer of the fix of [B1100](B1100.md).
- **How it showed:** A second mark before the first was settled failed the check only if she did not say that going back was her own idea. "Start again" also made the checker forget a test that she had chosen.
- **Cause:** The checker cannot tell her own change of mind from a dropped mark, so it asked her.
- **Fix:** Both checkers fail every second mark, and every logged ballot with another mark, with no question. An honest device [no longer drops a scanned mark](B1100.md). "Start again" [fails an unfinished test](B1577.md).
- **Why a cast may become a test:** That only adds tests. A mark with false answers is still tested whenever her coin says so. The reverse is not offered.
- **Test:** `TerminalCheckerTest.aDroppedMarkFailsWhateverSheSays` and `aCastCanBecomeATestButNotTheReverse`. In `device-check.test.ts`, "a dropped mark fails with no question to her".
- **Cost:** One more test, if she changes her answers after a scan.
