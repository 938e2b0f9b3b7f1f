# B332: Authorities are healthy while the sequencers order nothing

State: fixed

- **Found by:** a model, as the tester of the fix of [B283](B283.md)
- **How it showed:** The sequencers of two of four replicas could not dial out. Their workers said `cut_off`, the other two were ready, and every authority answered `/health` with 200 until a ballot was stuck.
- **Cause:** Authorities counted every `cut_off` replica beside f + 1 ready ones. A ready replica hears a quorum of processes, which need not vote.
- **Fix:** They count only one whose worker says that it votes, as `status` does since [B285](B285.md). That word ends with the worker's next answer.
- **Test:** `CutOffTest.workersThatOnlyCannotCallCountWhileMoreThanMayLieAreReady` failed with "never happened: their sequencers". The tester's script now exits with 0, and in its six tries of B265's case the last 200 came 2.5 to 4.3 s after the cut, against 5.0 to 6.1 s.
- **Cost:** It brought in [B403](B403.md). What remains of [B285](B285.md) now shows in authorities' health too.
