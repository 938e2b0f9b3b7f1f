# B176: `{{Title}}` gives the election's title, and not the member's

State: fixed

- **Found by:** a model, by reading, as the tester of the organiser's tools.
- **How it showed:** With a column `Title`, the words `Dear {{Title}} {{name}}` greeted each member with the election's title.
- **Cause:** Slots ignore case, and the election's values win.
- **Fix:** A slot with a capital that names both is refused before anything is sent.
- **Test:** `LettersTest.aSlotThatMayMeanHerColumnOrTheElectionsValueIsRefused`. Nothing was refused before.
- **Cost:** None.
