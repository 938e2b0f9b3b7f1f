# B66: Members above the header, and rows of formulas, vanish in silence

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** A list that was sorted with its header lost three of six members whose ids hold a space. Two joined exports lost the first. Formulas with no stored result read as blank rows.
- **Cause:** Any row whose id had a space passed for a title, and a formula with no value for an empty cell.
- **Fix:** `LostRows` refuses a row above the header that has an address, is a header, or has an id of the others' shape. A formula with no result is refused by its row. One that is stored as giving empty text cannot be told from a template's unused row, so it is blank, with a warning.
- **Test:** `NobodyDroppedTest`, with 200 seeded lists for each fault and 200 clean ones, and two tests of formulas in `WorkbookListTest`. All failed before.
- **Cost:** A title that looks like a member's row is refused, and must be deleted.
