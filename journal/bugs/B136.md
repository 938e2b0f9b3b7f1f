# B136: Part of an address under another heading erases or spoils the rest

State: fixed

- **Found by:** a model, as the second tester of the clients.
- **How it showed:** A street with a comma, under a heading that the roll lacked, erased the town and the postcode. `Address line 2` overwrote the street. A work address went into the home one's second line. The fixes of B67 and B114 had brought in the first and the last.
- **Cause:** The help desk guessed from a comma whether a cell was a whole address, and matched headings with no regard to their line or kind.
- **Fix:** Under other headings than the record's, only a whole address is taken, or one that covers every part that she had. Anything else is refused with the roll's headings. A later line never takes the first one's place, and an address for work or bills is kept apart.
- **Test:** `DetailsTest`: `partOfAnAddressUnderAnotherHeadingIsRefused` (all seven cases) and `anAddressAtWorkIsKeptApart` failed before. The first reproduction now exits with 0.
- **Cost:** A whole address in one cell is now refused if the record has its parts in several.
