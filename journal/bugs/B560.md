# B560: After a change of id, `add` gives her a second code under the old one without its zeros

State: fixed

- **Found by:** a model, as the tester of the fix of [B500](B500.md). No release had it.
- **How it showed:** `01` became `N1`. `roll add 1`, with no name, then printed a code. Before the change it was refused.
- **Cause:** Like ids were looked for only among those who hold a code, and ids that were given up only as they were spelt.
- **Fix:** A newcomer's id is also held against every id like it that a member has given up.
- **Test:** `NewIdTest.herOldIdGetsHerNoSecondCode` failed before.
