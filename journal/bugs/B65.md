# B65: `roll add` of a revoked id skips the check for the same person

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** A duplicate was revoked, and added again by its id alone. Both codes voted.
- **Cause:** Twins were sought for what was typed, before her stored name and address were filled in.
- **Fix:** They are sought again for the merged record. A new person under a revoked id inherits no details, which had been a suspicion.
- **Test:** `OneCodeEachTest`: `addingARevokedIdAgainLooksForHerTwin` and `aNewPersonUnderARevokedIdDoesNotGetTheEarlierOnesAddress`. Both failed before. The first reproduction passes.
- **Cost:** Adding a known id reads the registrar's file twice.
