# B2078: The count sheet refuses a title row and `sep=`

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** Sheets that a member list would be read from were refused.
- **Cause:** `FilledSheet` looked for the headings only in the first row.
- **Fix:** It finds their row. A row above it that is filled like data is refused, since sorting can move the headings down.
- **Test:** `PaperCountTest.aSheetMayHaveTitlesOrExcelsSeparatorLine`.
