# B1576: `check-device` passes over a link that comes out of turn

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** At "test or cast?" she pasted a second mark, or a disclosure. The command only asked again, and the check could then pass. The page fails both.
- **Cause:** Only the prompt after her choice judged links.
- **Fix:** Every prompt for a link, a choice or a key goes through one method that judges them.
- **Test:** `TerminalCheckerTest.aLinkOutOfTurnFailsAtEveryPrompt`.
- **Cost:** None.
