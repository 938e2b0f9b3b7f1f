# B236: Row numbers still amend or mail the wrong members

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** A list numbered its rows under `ID`, and had the streets of members 11 and 12. Members 1 and 2 got new codes at those streets. `mail send --only` lacked even the check of [B197](B197.md).
- **Cause:** Each fix had added one sign of a wrong id: an unknown column, then another member's e-mail address.
- **Fix:** One rule replaces both, for `--list` and `--only` alike. Under a heading that does not name members, a name must bear the ids out, or else every filled cell must agree with the roll. The refusal names the rows.
- **Test:** `WhoIsMeantTest.underAVagueHeadingARowWithNoNameMustAgreeWithTheRoll` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** A list with such a heading and no names needs `--id-column` to change an address.
