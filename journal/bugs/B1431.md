# B1431: A lying device escapes a test if she is talked into "yes"

State: open

- **Found by:** a model, as the reviewer of the fix of [B1100](B1100.md).
- **How it shows:** A second mark before the first is settled used to fail the check by itself. Now it fails only if she does not say that going back was her own idea.
- **Cause:** The checker cannot tell her own change of mind from a dropped mark, so it asks her.
- **Test:** `TerminalCheckerTest.aMarkThatIsDroppedAtATestFailsWhateverSheSays` is expected to fail.
- **A fix, not yet tried:** Fail every second mark again, and have the first device settle a mark before it lets her change her answers.
