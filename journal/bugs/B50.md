# B50: Ctrl-C gives no report, a killed run leaves codes, and a corrected address is forgotten

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** Ctrl-C ended `mail send` in silence. A killed `mail letters` left a partial file of codes in a folder of too few letters. An address that was corrected in `codes.csv` did not get her next code.
- **Cause:** The list of failures added a shutdown hook during shutdown. The letters were written straight into their folder. Nothing carries a change from `codes.csv` to the registrar's file.
- **Fix:** The list is written with no hook. Letters are written in `NAME.partial`, which is renamed when whole and deleted by the next run. Two suspicions were true, and are fixed too: a log whose line ends became CR LF was cut short, and a relay's refusal could put a code into the list. The mailer notes a hash of each code's address in `mail.addresses`, and the register notes each folder that it writes codes to. An address that her present code's row no longer had never passes to her next code ([B181](B181.md)).
- **Test:** `RelayTroubleTest`: `theFailuresAreListedAfterCtrlC`, `aLogWhoseLineEndsWereChangedLosesNothing` and `aRefusalThatQuotesHerCodeIsListedWithoutIt`; `LettersTest.aSecondRunTakesAwayWhatAKilledOneLeft`. All failed before. `CorrectedAddressTest.herNextCodeAndHerRemindersDoNotGoToTheOldOne` failed, since `roll replace` exited with 0.
- **Cost:** About 70 bytes for each member, and one more pass over the file of codes. The help desk must be told the address again, since it has only a hash. It learns nothing of a mailing on another machine, unless `mail.addresses` is brought back.
- **Tried and failed:** On paper: the help desk could read `codes.csv`, but the manual says to delete that once it is mailed. The mailer could write to the registrar's file, but would then need it and its passphrase.
