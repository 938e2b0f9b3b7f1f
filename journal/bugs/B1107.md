# B1107: After the result, with the nodes off, `vote` offers a ballot and keeps waiting

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The site's copy of the record had the close and the result. A member who had not voted was asked the questions, and `vote` did not end.
- **Cause:** `TerminalVote.searchCopy` asks the copy only for her ballot, and never for the close.
- **Fix:** A finished copy that does not show her ballot gives its certified close. She is then asked no question. If the board gives no verdict within a further 10 s, `vote` says what it knows, and exits with 4. It does not say that she has no ballot, which a copy cannot prove.
- **Test:** `AfterTheResultTest`, and the cases with `silent` in `testdata/told/cases.txt`.
- **Cost:** None known.
