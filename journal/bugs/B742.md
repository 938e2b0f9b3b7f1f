# B742: The organiser's pages can make no preview and no letters from a common list

State: fixed

- **Found by:** [a new user's trial](../new-user-trial.md), before release.
- **How it showed:** With the headings `Branch, Street, Town, Notes`, both steps failed and asked for `--address`, which no page had. A member with no e-mail address got no code.
- **Cause:** The pages always left the postal columns to be found.
- **Fix:** Both forms have the field.
- **Test:** `DeskPrepareTest`, whose list now has such headings.
- **Cost:** None.
