# B506: A template for `fil` or `es-419` is taken as English

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** `code.fil.txt` was taken to be in the election's first language, or refused as a second template for it.
- **Cause:** The pattern for a file's name took only two-letter languages, with one region or script in letters.
- **Fix:** The longest ending of the name counts that is one of the election's languages, or a language, script and region that Java knows.
- **Test:** `LettersTest.aTemplatesNameGivesOnlyARealLanguage` has the cases. The reproduction failed before, and passes.
