# B2095: With three of seven authorities down, she is told that no ballot can be cast

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** In 3 of 28 visits, for up to 2 s.
- **Cause:** The warning came after 4 s of silence, and three silent sealers take a reader 6 s.
- **Fix:** It needs more silent authorities than a ballot can do without.
- **Test:** `absences.test.ts`, "three silent sealers in a row".
- **Cost:** In a real outage of silent servers the warning comes a few seconds later.
