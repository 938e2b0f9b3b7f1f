# B262: A sequencer on a link of 1 Mbit/s does not catch up

State: partly fixed

- **Found by:** a model, as the tester of the fix of B256.
- **How it showed:** On an idle board of ten, a wiped sequencer behind 1 Mbit/s had not got 200 kB of stretches after 150 s, and had been sent 18 MB. At 2 Mbit/s it took 9 s.
- **Cause:** It asks for more than the link carries. Nine peers answered each of its ten beats a second with certificates, which in the simulator is 417 kbit/s before any headers. It also asks another peer for 256 KiB of blocks after 2 s at most, so those answers share the link: 1,681 kbit/s in the simulator. By reading, a sender then cuts its connection when a ping has waited 3 s behind its own upload.
- **Fix:** A starting replica that has waited a second for committed blocks beats once a second. **That is not enough:** the first reproduction still failed in two runs of two, with 11 MB sent in 90 s. The blocks remain.
- **Test:** `ScenarioTest.whileAReplicaWaitsForStretchesItsPeersSendItLittleElse` failed at 417 kbit/s. `aReplicaAsksForNoMoreBlocksThanALinkOfOneMegabitCarries` is expected to fail.
- **Cost:** Not measured.
- **Tried and failed:** Nothing else was built. Left to try: the asker names the size of a chunk and halves it after a time-out, as it does for stretches.
