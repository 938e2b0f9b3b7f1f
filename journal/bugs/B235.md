# B235: Ditto marks with spaces around them drop a member

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** In a list typed with a space after each comma, two rows of ditto marks became one, with no warning.
- **Cause:** The parser ignores space around a quote, and the rule of [B199](B199.md) did not.
- **Fix:** The rule ignores it too. It spares a row that is on one line and has all its cells, since no two marks can have acted on that. So an export's empty address, `", , "`, still reads.
- **Test:** `NobodyDroppedTest.dittoMarksShowWhateverSpaceIsAroundThem` failed before. The first reproduction now exits with 0.
- **Cost:** None known.
- **Tried and failed:** Sparing each one-line cell of a full row. Two joined rows can be just wide enough, as the seeded lists showed.
