# B50: Ctrl-C gives no report, a killed run leaves codes, and a corrected address is forgotten

State: partly fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** Ctrl-C ended `mail send` in silence. A killed `mail letters` left a partial file of codes in a folder of too few letters. An address that was corrected in `codes.csv` did not get her next code.
- **Cause:** The list of failures added a shutdown hook during shutdown. The letters were written straight into their folder. Nothing carries a change from `codes.csv` to the registrar's file.
- **Fix:** The list is written with no hook. Letters are written in `NAME.partial`, which is renamed when whole and deleted by the next run. Two suspicions were true, and are fixed too: a log whose line ends became CR LF was cut short, and a relay's refusal could put a code into the list. **Open:** the corrected address. `roll replace` now shows the address that it uses.
- **Test:** `RelayTroubleTest`: `theFailuresAreListedAfterCtrlC`, `aLogWhoseLineEndsWereChangedLosesNothing` and `aRefusalThatQuotesHerCodeIsListedWithoutIt`; `LettersTest.aSecondRunTakesAwayWhatAKilledOneLeft`. All failed before. `OneCodeEachTest.anAddressThatWasCorrectedInTheFileOfCodesGetsHerNextCode` is expected to fail.
- **Cost:** None.
- **Tried and failed:** Nothing was built for the address. The mailer does not have the registrar's file, and the help desk does not know where the codes are.
