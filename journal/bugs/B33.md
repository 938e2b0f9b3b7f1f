# B33: Lists and letters are misread in silence

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** A member whose type was `Member` was taken for the header. Peter Petersen lost his first name. Stray quotes folded members into one cell, with only a warning. Letters lost the house number or the town. `code-de-vote.txt` was taken for German.
- **Cause:** Each was a guess that nothing checked: any row with a cell like an id's heading, a test for a substring, an unknown column passed over, any letters in the form of a language tag.
- **Fix:** A row with an address, or beside a better header, is no header. Names are compared by words. A cell that holds separators and something like an id is refused by its line. An unknown column inside an address, or one like `Nr.` beside it, stops `mail letters` for `--address`, since `No` may as well be a row's number. A letter with no street or only one line is named. A template's language must be a real one.
- **Test:** `NobodyDroppedTest`; and in `LettersTest`, `eachLetterHasAWholeAddressOfOneKindOrItsMemberIsNamed`, `aColumnThatMayHoldTheHouseNumberMustBeNamed` and `aTemplatesNameGivesOnlyARealLanguage`. Each kind of case failed before.
- **Cost:** A list with `Straße` and `Nr.` now needs `--address`.
