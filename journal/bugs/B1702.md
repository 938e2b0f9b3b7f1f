# B1702: A replacement that an export makes again never cancels letters

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** A stolen letter was cancelled by a new code, and that change was lost with the board and the registrar's file. `roll export --replaced` made a replacement that kept her letters, so the stolen envelope counted again. In version 1 of paper voting, `roll cancelled` said `kept`.
- **Cause:** The export could not be told that the lost change had cancelled them.
- **Fix:** `roll export --cancel-letters ID`, for both versions of paper voting.
- **Test:** `CancelledLettersTest.aRememberedReplacementCancelsLettersIfTheLostOneDid` and the next.
- **Cost:** One option, since only a person knows which it was. Cancelling always would void the envelopes that other members have posted.
