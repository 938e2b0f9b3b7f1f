# B518: Behind a proxy, a killed authority holds members 5 s longer

State: fixed in version 3; versions 1 and 2 make no new ballots

- **Found by:** a model, as an operator with the shipped HAProxy recipe
- **How it showed:** In 0.5.0 a vote took 5 s longer when the killed authority was behind the proxy than when it had none.
- **Cause:** Only a refused connection counts as death. A proxy accepts each connection and then closes it, as a live server does when it sheds load. So the sealer waits until that authority is silent, which takes 7 s in versions 1 and 2.
- **Test:** `EscrowTest.authoritiesThatAreDeadBehindAProxyGoIntoEscrowAtHerFirstOpen`. It was written after version 3, and has never failed. With real processes and HAProxy on two busy cores, `quorate vote` took 6.4 s behind the proxy and 5.4 s without, in one run. `DetectorTest.version2NamesADeadServerBehindAProxyAsSoonAsVersion3` is expected to fail.
- **Considered, and not built:** Counting a closed connection as death. In versions 1 and 2, load could then put an honest authority on standby, which is [B15](B15.md).
- **Fix:** A sealer of version 3 [lingers](../lingering.md) for a missing note, whatever became of its authority. Elections of versions 1 and 2 keep the wait.
- **Cost:** None of its own.
- **Ended:** [The casting of versions 1 and 2 was deleted](../no-new-old-ballots.md), and with it the rule and the tests of version 2 that this page names.
