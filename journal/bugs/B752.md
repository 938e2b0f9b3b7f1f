# B752: A starting replica can be ready with less than the certified log

State: open

- **Found by:** the simulator, in one of the 35,000 seeds from 91,000,000 on, at `2a7553f4`
- **How it showed:** Nobody lies. Replica 4 of four restarts, and stays behind. Replicas 3 and 2 each lose a disk and recover, one after the other. When its grace ends, 4 is ready with 4 entries, though 7 were certified before it started.
  The run stops there, so no wrong answer was seen. A ready replica may tell a member that she has not voted.
- **Cause:** `Recovery` keeps the least that each peer has reported. Both reported nothing committed while their disks were empty, and those reports still counted after they had recovered.
  That rule is older than [B662](B662.md)'s fix. That fix lets the board go on while a replica is not ready, which may be what exposes it. No older commit was tried.
- **Test:** `SimulatorTest.reportsFromDisksThatWereLostInTurnDoNotAddUp` is expected to fail.
- **Plan:** A report that a peer made before it was ready gives way to its first one after.
