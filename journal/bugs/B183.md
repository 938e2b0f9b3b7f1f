# B183: Three ditto marks drop a member, and an address in one cell is spoiled

State: fixed

- **Found by:** a model, as the tester of the help desk's second fixes.
- **How it showed:** Three columns of ditto marks folded a row away. A street alone, or with a town, replaced an address that was in one cell. A work address's town joined the old street. Empty mailing columns took the places of a full home address.
- **Cause:** Quotes that pair up within a row swallow separators, so the unfolded rows looked too short. B136's fix took one cell for one part.
- **Fix:** [B199](B199.md) has the rule for ditto marks. Under new headings only a street with a town and a postcode replaces an address. Filled columns are placed first.
- **Test:** `NobodyDroppedTest.aSpoiledListIsRefused[DITTO_MARKS]` with one, three or five columns, and three tests of `DetailsTest`. All failed before. The first reproductions now exit with 0.
- **Cost:** None seen.
