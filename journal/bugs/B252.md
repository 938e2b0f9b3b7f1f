# B252: `quorate vote` says that a board is not running after it has started

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** She was at the prompt for her code during a late start. The command then exited with 1.
- **Cause:** The board was asked before the prompt, and its answer told after it.
- **Fix:** It is asked once she has given her code.
- **Test:** `TerminalTest.theBoardIsAskedOnlyOnceSheHasGivenHerCode` failed before. The first reproduction now exits with 0.
- **Cost:** The deadline is printed a round trip later.
