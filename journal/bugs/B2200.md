# B2200: A flood that has not spent its credit counts as a line of members

State: fixed

- **Found by:** a model, from the figures of `scripts/measure-door`: members got under half their rate in a flood's first 10 s. No release had it.
- **Cause:** Only a seat cost credit, and every caller of a source in credit counted as a member. So a flood that hung up before its turn stayed in credit for ever. One that waited counted in the reported wait, and the lights kept members at home for it.
- **Fix:** A hang-up costs a credit. A source that has brought no member counts as no more members than it has credits.
- **Test:** Two tests in `WaitingLineTest`.
