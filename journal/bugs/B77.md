# B77: A member who came in time and is interrupted loses her ticket

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** She ran `quorate vote` again, or followed her link again, in the grace period, and was refused.
- **Cause:** The ticket was in memory, or in the tab alone.
- **Fix:** The earliest ticket is saved beside her ballot, in `--data` and in IndexedDB. It is checked when it is read, and a damaged one is ignored.
- **Test:** `false-words.test.ts`, "her first ticket outlasts the tab", which saw two tickets, and `TerminalTest.oneWhoCameInTimeAndWasInterruptedIsServedInTheGracePeriod`. The latter found no saved ticket. The first reproduction passes.
- **Cost:** One synced write as she arrives. Her roll index stays on a device that she left without voting.
