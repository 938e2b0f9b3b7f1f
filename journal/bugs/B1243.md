# B1243: The search for a Schulze question's stand-ins may give up

State: open

- **Found by:** a model, by reading.
- **How it shows:** It has not been seen. If a withheld Schulze question has papers that change a decision, and 50,000 attempts find no [stand-ins](../withheld-paper-figures.md), `paper sign` signs nothing. No paper is shown.
- **Cause:** Stand-ins always exist at one of the two weights that are tried. Take the real papers, and add pairs of opposite rankings until at most 1 of the envelopes' weight is left. Each pair adds 1 to every cell, which keeps every link and the order of their strengths, and so the decisions. But the search is local, and nothing bounds how long it needs.
- **Test:** None. No failing election is known: it succeeded in all 327,214 that were drawn.
- **Why it stays:** Trying every table would always end, but 12 options and one paper have 2^66. Falling back on the real papers would publish them.
