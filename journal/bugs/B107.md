# B107: `quorate vote` cannot vote over a round trip above 1.5 s

State: fixed

- **Found by:** a model, as the tester of the clients.
- **How it showed:** at a round trip of 1.6 s the terminal said "Too few authorities answer" for ever, while a browser voted.
- **Cause:** the nodes' limit of 1.5 s on a connection held for members and commands too, so each socket was dropped before its answer came.
- **Fix:** whoever does not dial afresh waits 8 s. Of a name's several addresses each still gets 1.5 s first, and those that were silent then get 8 s.
- **Test:** `FullQueueTest.aMemberOrAnOperatorWaitsLongerForAConnectionThanANodeDoes`, which failed with "she has given up". The first reproduction passes: at 1.6 s she had her receipt after 19 s.
- **Cost:** a command takes up to its own time-out, and not 1.5 s, to give up an address that drops packets. `quorate status` is B166.
