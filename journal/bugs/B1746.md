# B1746: A snapshot undoes a removal of staff that no backup in reach has

State: a limit

- **Found by:** a model, while fixing [B1611](B1611.md).
- **How it shows:** A clerk is removed while there is no backup, or while it is out of reach. The desk's disk is put back before the backup has that. She can sign in again. So she can if the backup has it, but its copy cannot be read, or a new backup is made from the snapshot while that one is away.
- **Cause:** Nothing that the desk can read knows of the removal, or of the snapshot.
- **Test:** `BookBackupTest.aDetachedCopyCatchesUpAndOneWithAnotherLogIsKept` shows that the organiser is told.
- **Why it stays:** Refusing the removal until the backup is back would leave her able to sign in meanwhile too. So it takes effect at once. The command says that it is in no backup, and each page says that the backup is away. A backup's disk that is away looks like one that is lost, so `roll backup` must go on without it. It says what may be undone, and to check the staff.
