# B510: A damaged result in the site's copy is shown, and stored

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** With the nodes off, the page showed "Yes: 17 (121.4%), No: -3". A result with a number missing broke the page on that device, even once the file was mended.
- **Cause:** `resultOf` checked no length or range, and dropped what was not a number. The device kept the result, and the deadline in it, for good.
- **Fix:** `isPossible` refuses figures that no valid ballots could give, from any source and from storage. It takes each question's total from `questionCounts`, as the view does. A deadline on the copy's word alone is mended with its result.
- **Test:** Two tests of `copy.test.ts` failed before, in Chromium. `result.test.ts` has each kind of damage.
- **Found later:** It showed "7 of 5,010 members" on a roll of 10. It now refuses more members than the roll has codes.
- **Found later still:** It showed counts that were wrong but possible. In version 3 it now compares them with the signed openings ([B1042](B1042.md)).
- **A limit:** A host that means to lie cannot be caught by the page. It serves `record/` and the page's own code from one folder, so for any check it can serve a page without that check. `quorate monitor --page` compares both with an audit.
