# B92: One bad recipient stops or starves a mailing

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** A refusal and a reset connection stopped the run with "Not connected". A few dozen full mailboxes used up `--wait` in every run.
- **Cause:** The session was kept after a refusal though the library had closed it. A deferral for one mailbox counted as the server's.
- **Fix:** The session is kept only if it still answers. A deferral for one mailbox neither pauses nor counts, and such messages get their rest between rounds.
- **Test:** `RelayTroubleTest`: `aRefusalAndAResetCostOnlyThatMessage` and `fullMailboxesUseNoneOfThePatience`. Both runs stopped before.
- **Cost:** One NOOP after each refused recipient.
