# B355: After her vote the page tells a further authority her roll index

State: fixed

- **Found by:** a model, as the fifth tester of the clients.
- **How it showed:** She voted and opened "Check a receipt", and a random authority got a hello with her index.
- **Cause:** With no sealer, the question for the hours went to any server, with the index of the last visit.
- **Fix:** Only her sealer hears it.
- **Test:** `hours.test.ts`, "an authority that is only asked for the hours...", saw her index before. The first reproduction now exits with 0.
- **Cost:** None.
