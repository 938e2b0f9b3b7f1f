# B262: A sequencer on a link of 1 Mbit/s does not catch up

State: fixed

- **Found by:** a model, as the tester of the fix of B256.
- **How it showed:** On an idle board of ten, a wiped sequencer behind 1 Mbit/s had not got 200 kB of stretches after 150 s, and had been sent 18 MB. At 2 Mbit/s it took 9 s.
- **Cause:** It asks for more than the link carries. Nine peers answered each of its ten beats a second with certificates, which in the simulator is 417 kbit/s before any headers. It also asks another peer for 256 KiB of blocks after 2 s at most, so those answers share the link: 1,681 kbit/s in the simulator. By reading, a sender then cuts its connection when a ping has waited 3 s behind its own upload.
- **Fix:** A starting replica that has waited a second for committed blocks beats once a second. And the asker names the size of a chunk: it halves it whenever it gives up on an answer, and doubles it when a whole one comes within a second. `Fetch` has a field for that.
- **Test:** `ScenarioTest.whileAReplicaWaitsForStretchesItsPeersSendItLittleElse` failed at 417 kbit/s, and `aReplicaAsksForNoMoreBlocksThanALinkOfOneMegabitCarries` at 1,681. `FetcherTest` holds the chunk's rule. The first reproduction passes: 13, 12 and 14 s, with 1.2 to 1.5 MB sent. At 512 kbit/s it took 36 s, once.
- **Cost:** Each silent source halves the next chunk. Not measured.
- **Tried and failed:** The slower beat alone: the first reproduction still failed in two runs of two, with 11 MB sent in 90 s. Waiting longer than 2 s for a chunk was weighed and dropped, since a liar would get that time too.
