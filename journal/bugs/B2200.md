# B2200: A flood that has not spent its credit counts as a line of members

State: fixed

- **Found by:** a model, from the figures of `scripts/measure-door`: members got under half their rate in a flood's first 10 s. No release had it.
- **Cause:** Only a seat cost credit, and every caller of a source in credit counted as a member. So a flood that hung up before its turn stayed in credit for ever. One that waited counted in the reported wait, and the lights kept members at home for it.
- **Fix:** A hang-up costs a credit. A source that has brought no member is out of credit while more of its callers wait than it can pay for.
- **Wrong guess:** That it was enough to count only as many callers as the source has credits. The first credits of 100 sources were then 400 places in the line, which is 8 s at a quarter of a core.
- **Test:** Two tests in `WaitingLineTest`.
