# B175: A machine's own digits get into letters and results

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** Under an Arabic locale a letter's QR code had a `viewBox` in Arabic digits, and English pages and messages numbered things in them.
- **Cause:** Formatting used the default locale.
- **Fix:** Every command formats numbers in the root locale. The language of `quorate vote` still follows the machine's.
- **Test:** `LocaleTest.numbersAreWrittenAlikeWhateverDigitsTheMachineUses` failed before.
- **Cost:** None.
