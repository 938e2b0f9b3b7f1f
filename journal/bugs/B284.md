# B284: `vote` tells a member who holds a receipt that her code is unused

State: fixed

- **Found by:** a model, as the fourth tester of what the commands report
- **How it showed:** The next election ran on the same replicas' keys and addresses, and refused her saved ballot.
- **Cause:** An unsigned refusal won over her verified receipt.
- **Fix:** She is shown the saved receipt, told of the refusal, and sent to `receipt check`.
- **Test:** `TerminalTest.anUnsignedRefusalDoesNotOutweighHerSavedReceipt` got `Invalid` before. The first reproduction now shows her receipt.
- **Cost:** None.
