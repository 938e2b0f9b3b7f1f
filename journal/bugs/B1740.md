# B1740: The Overview says nothing while the backup is out of reach

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With the backup's disk away, the desk refused every change, and its Overview showed nothing wrong.
- **Cause:** Only the desk's own output and a refused form said so.
- **Fix:** Every page of the staff says so, with the way out. The desk looks every five seconds.
- **Test:** `AbsentBackupTest.theOverviewSaysThatChangesAreRefused`.
- **Cost:** None.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
