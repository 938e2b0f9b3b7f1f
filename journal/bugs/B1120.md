# B1120: A region in capitals becomes a second section

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `Gießen` and `GIESSEN` gave two sections, and a question that named one left out the other's members. So did `İzmir` and `İZMİR`, two kinds of apostrophe, and a soft hyphen. `#N/A` and `NULL` became sections too.
- **Cause:** Names were lower-cased, and not folded.
- **Fix:** `SectionNames.key` uses ICU's capitals and its NFKC case folding. A signed election is matched by the old rule first, so it keeps two sections that would now be one. A new election refuses a missing value as it does an empty cell.
- **Test:** `CensusTest`, seen failing, and `SectionNamesTest`.
- **Cost:** Two names that differ only in a Greek accent, or in a Turkish dot, are one section, since their capitals can be the same.
- **See also:** [B1425](B1425.md), for the file of a signed election with two such sections.
