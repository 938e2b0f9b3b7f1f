# B244: Once all replicas have moved, the page cannot say that she has no ballot

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** After the close, "Check whether I voted" led back to her code each time.
- **Cause:** The button reloads the page, which forgets the notices. The look-up gave up before enough replicas had failed for it to ask an authority.
- **Fix:** A look-up with no ballot open asks an authority at once, whose answer brings the notices.
- **Test:** `hours.test.ts`, "a look-up after a reload finds a board...", failed before. The first reproduction now exits with 0.
- **Cost:** One more connection for each such look-up.
