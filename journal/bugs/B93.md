# B93: A registrar's resumed `join` makes no `roll.secret`

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** With the organiser's own folder as hers, a second `join` exited with 0 and left the secret under a name that no message gives.
- **Cause:** Only the path that took part in the signing installed the secret.
- **Fix:** Both paths install it, and `join` fails unless she ends with a secret for this definition.
- **Test:** `CoordinatorTest.aRegistrarWhoSharesTheOrganisersFolderEndsWithHerSecret` succeeded with a mistyped secret before. The first reproduction passes.
- **Cost:** None.
