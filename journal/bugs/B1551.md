# B1551: Faults in the fixes of the register's backup and of lost changes

State: fixed

A model found these, as the tester of [B1427](B1427.md) and [B1543](B1543.md), before release.

| how it showed | cause and fix | test |
|---|---|---|
| A restore dropped a revocation, and that code voted. | One list had it, and the other its addition. An amendment now follows the one that activates its code. | `OneFileSufficesTest.aRevocationComesAfterItsAddition` |
| After a repost, registrar 1 printed one newcomer's half for another. | Her new request's signature replaced the logged one. The logged pair now wins. | `OneFileSufficesTest.aNewRequestForALostSpareDoesNotPassForTheLostEntry` |
| A command was killed between its two writes, and the desk then parted the register from its backup. | The desk looked at the backup only if the register had changed. Every turn now does. | `LatestBackupTest.aDeskTakesTheLineOfACommandThatWasKilledBetweenTheTwoWrites` |
| A desk that started on a snapshot before the backup was attached lost a correction. | It wrote what the board showed. No line is now written until the two have been compared, so a lookup that has something to record fails too. | `LatestBackupTest.aDeskThatStartsOnASnapshotWritesNothingUntilItIsBack` |
| A backup from before the migration stopped every change. | It was named the latest. It is now only a copy. | `FrozenRegistrarTest.aBackupFromBeforeTheMigrationStaysAsItIsAndStopsNoChange` |
| Root's backup on a share took hers from her. | The new file was root's. That is now refused. | `LatestBackupTest.rootLeavesHersAloneInAFolderWhereAnyoneMayWrite` |
| A rehearsal's backup was demanded of the next register. | Its note stayed. `roll issue` deletes it. | `LatestBackupTest.aRehearsalsBackupIsNotTheNextRegisters` |
| `roll backup` onto a hung disk kept the register's lock. | It now reads the earlier copy first, with a limit. Others name a command that hangs later, so that it can be stopped. | `LatestBackupTest.aDiskThatHangsRefusesAChangeAndHoldsUpNothing` |

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
