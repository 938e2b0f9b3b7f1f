# B310: A starting replica never hears a witness whose answers take over 3 s

State: fixed

- **Found by:** a model, by reading, as a lead after [B264](B264.md).
- **How it showed:** In a test, a board on snapshots stayed ready, though a counter with a longer log answered every question after 4 s. It was not shown on separate processes.
- **Cause:** The replica asked again for as long as nothing new was logged, but dropped each try after 3 s.
- **Fix:** Tries overlap, and each has 30 s. The start still waits only 3 s, so a board that logs a ballot before the answer still forks, which is [B7](B7.md).
- **Test:** `WitnessTest.aWitnessWhoseEveryAnswerTakesFourSecondsIsHeard` failed with "it never came to be that it names the witness".
- **Cost:** Up to nine open questions to each silent witness, until something new is logged.
