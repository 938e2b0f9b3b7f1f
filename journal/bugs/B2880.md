# B2880: A drill counts a node as crashed if its full disk stops it just after the fault

State: fixed

- **Found by:** one run of `FarDrillTest` on four crowded cores.
- **How it showed:** The replica whose disk had been full exited with status 74, and the drill said that a promise was broken. Every other promise held.
- **Cause:** A drill excused a stop only if it saw it while the disk was full. But a node learns late that its disk has room, and a write that has failed stops it only some time afterwards. That run's log was not kept, so this is inferred from the status and the code.
- **Fix:** A process that has had a full disk is also excused if its log gives that as the cause of its stop. It is then started again. Any other cause is still a crash.
- **Test:** `NodeProcessTest`.
