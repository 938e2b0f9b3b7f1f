# B222: A receipt that was wrapped under 44 columns is refused

State: fixed

- **Found by:** a model, by reading
- **How it showed:** "The receipt is damaged: the lines after its line 2 are cut or changed", in the command and on the page.
- **Cause:** Names and signatures could be broken anywhere, and hashes could not.
- **Fix:** Hashes can too. The least width is now 22, that of the first line.
- **Test:** `PastedTest.aReceiptIsFoundAtWhateverWidthItsLinesWereWrapped` failed with that message once it began at 22. `damaged.test.ts` does the same for the page, and failed with its fix undone.
- **Cost:** None.
