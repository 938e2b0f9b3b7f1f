# B1746: A snapshot undoes a removal of staff that no backup has

State: a limit

- **Found by:** a model, while fixing [B1611](B1611.md).
- **How it shows:** A clerk is removed while there is no backup, or while it is out of reach. The desk's disk is put back before the backup has that. She can sign in again.
- **Cause:** The removal was on that disk alone, so nothing that is left knows of it.
- **Test:** `BookBackupTest.aDetachedCopyCatchesUpAndOneWithAnotherLogIsKept` shows that the organiser is told.
- **Why it stays:** Refusing the removal until the backup is back would leave her able to sign in meanwhile too. So it takes effect at once. The command says that it is in no backup, and each page says that the backup is away.
