# B1334: `receipt check` checked only the first of two receipts

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A file with two receipts passed, with no word of the second. A receipt whose first line a mail program had made into a link was refused.
- **Cause:** It looked for one header, and for `index` straight after it.
- **Fix:** It checks each different receipt, and fails at the first that is damaged or does not hold. The command and the page skip such a link.
- **Test:** `PastedTest.noReceiptOfSeveralIsPassedOver` and `aReceiptIsFoundHoweverAMailProgramSetItOut`.
- **Cost:** A text with a whole receipt and a cut copy of it now fails, and says which is cut.
- **See also:** [B1421](B1421.md), for the receipt page.
