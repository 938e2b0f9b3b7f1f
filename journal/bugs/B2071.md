# B2071: A fault in the sender's domain is blamed on every member

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** Postfix answered `450 4.1.8 Sender address rejected`. Each member was tried four times, `--wait` never applied, and the advice was to correct their addresses.
- **Cause:** Every code X.1.* and X.2.* was taken for the recipient's. Postfix gives its verdict on the sender in its answer to `RCPT TO`.
- **Fix:** X.1.7, X.1.8 and an answer that names the sender alone are the sender's. The report advises on addresses only where the server may have meant them.
- **Test:** `RelayTroubleTest.aFaultOfTheSendersIsHeldAgainstNoMember`, and `PostfixTest.theSendersFaultStopsAMailingAndBlamesNoMember`.
- **A wrong guess:** that the step and the code would be enough. A real Postfix passed on `552 5.2.2` for the sender at the recipient's step, and only the address in its words told the two apart.
