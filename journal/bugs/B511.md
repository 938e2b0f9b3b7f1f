# B511: A changed receipt is called a lost ballot, or blamed on its signatures

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** A changed receipt whose head was later than the site's copy was said to be "properly signed", with a ballot that the record lacks. An index past its head was said to have wrong signatures.
- **Cause:** A copy with a result was taken to be the whole log, though openings can follow. Every failure to read a receipt was called one of its signatures.
- **Fix:** If the receipt's head could be the copy's with more openings, the replicas are asked too, and can prove a change. Without them the page says that it is changed or lost: a receipt has no leaf, so it cannot be checked alone. Signatures are blamed only if the head fails.
- **Test:** Two tests of `copy.test.ts` failed before, in Chromium.
