# B2641: Nobody can list who voted once the nodes are off

State: fixed

- **Found by:** a model, trying release 0.6.0 as a new user.
- **How it shows:** After the result, with the nodes stopped, `roll lookup` and `roll waiting` failed with "0 replicas answered". The guides also had the registrar delete her file after the close, before any challenge.
- **Cause:** The register learnt who had voted only from a quorum of running replicas.
- **Fix:** With `--record`, those commands and the new `roll voted` read a certified copy of the log, which must reach the close. They then change nothing in the register. The guides say [what to keep](../../docs/challenge.md#what-to-keep).
- **Test:** `DeskHostsTest`, after its hosts have stopped.
