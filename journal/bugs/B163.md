# B163: Three more ways in which a member misses the board or her receipt

State: fixed

- **Found by:** a model, as leads of the second tester of the clients
- **How it showed:** After a move, the status page's first load called the board silent. `--election` refused the page's address as a browser shows it. With the nodes off, the terminal posted a saved ballot for ever, though the site's copy held it.
- **Cause:** The first load asked replicas before the authorities' notices had come. The address was taken for a folder's. Only the page read the mirror's positions.
- **Fix:** A load that brings notices is repeated before it is shown. The page's name, query and code are cut from the address. The terminal searches a finished copy while it asks the nodes.
- **Test:** `mishaps.test.ts`, "a saved ballot reaches a board that has moved", and `NewUserTest.theSiteAddressIsEnough...`. Each fix was later taken out. The second test then fails on the address, and times out on the copy. The first passed, since the notices came in time for a repeated request. It now holds the authorities back, and fails without the fix.
- **Cost:** The terminal asks the site for one more file.
