# B671: Receipts fall when the servers are past capacity

State: open

- **Found by:** `kestrel-sites-fail` on separate machines that were too slow for it
- **How it showed:** They were full at 8,000 a second, and receipts then fell to 4,800 and stayed there. Every promise held. Members sent about two opens for each ballot. One slow server sealed 210 a second, and spent over half its CPU on masks.
- **Cause:** Not established. We suspect members who leave after their masks are ordered, and that a slow server keeps its share of the members while it works for its peers.
- **Test:** `LevelReceiptsTest.receiptsStayLevelFromTheFirstSecondsOfABurst` shows only the fall at a burst's start. The simulator does not show the lasting one: with unequal servers and late devices, it has 1.02 opens for each ballot.
- **Fix:** None yet. That run already had [handshakes by turns](../handshakes-by-turns.md).
