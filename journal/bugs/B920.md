# B920: `roll waiting` into a pager blocks every other command of the registrar

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With 5,000 members and a reader that paused, other commands printed nothing until the list was read.
- **Cause:** It prints during its turn, and the wait for a turn has no limit or message.
- **Fix:** The register is unlocked during output and during each wait for the board. A wait for a lock names the holder, and ends after `--wait`. [The design](../turns-at-the-register.md) has the rest.
- **Test:** `SharedRegisterTest` and `LockFileTest`.
- **Cost:** `roll waiting` prints nothing until its list is whole, and keeps that in memory, packed. Changes of codes still wait for each other.
