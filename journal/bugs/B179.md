# B179: A list loses rows above its header, shortens a name, or adds to an address

State: fixed

- **Found by:** a model, among the leads of the second tester of the clients.
- **How it showed:** A row with only an id, or with another separator and no e-mail address, was taken for a title. A later list of surnames replaced members' whole names. A ticket's column `State` became a line of her letter.
- **Cause:** A title needed two cells, or an address, to be suspected. Any filled cell of a later list was a correction.
- **Fix:** Such rows are refused if they have the ids' format. A list's name that is only part of hers changes nothing. Every postal cell under a new heading falls under the rule of B136.
- **Test:** `NobodyDroppedTest.aMemberAboveTheHeaderIsRefusedInAnyForm`, `WhoIsMeantTest.aListOfSurnamesDoesNotShortenHerName` and a case of `DetailsTest`. All failed before.
- **Cost:** A title that is only a year is refused above ids that are plain numbers.
