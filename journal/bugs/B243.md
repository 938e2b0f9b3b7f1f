# B243: `quorate vote` waits for the board before it gets her ticket

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** The board had no quorum over the deadline. A member who came 7 s before it was too late at a terminal, and in time in a browser.
- **Cause:** The command first asked the replicas for the deadline, for up to 8 s, only to print it.
- **Fix:** It asks beside her other steps. Her hello, or the post of a saved ballot, is on its way before it waits for the answer.
- **Test:** `TerminalTest.herHelloDoesNotWaitForTheBoardsWordOnTheDeadline` timed out with the wait put first. The first reproduction now exits with 0.
- **Cost:** The deadline is printed after her code is read.
