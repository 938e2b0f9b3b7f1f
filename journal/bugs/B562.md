# B562: After two changes of id, her first leads to someone else

State: fixed

- **Found by:** a model, as the tester of the fix of [B500](B500.md). No release had it.
- **How it showed:** `01` became `N1` and then `N2`, and a newcomer got `N1`. `roll lookup 01` said that she has the id `N1` now.
- **Cause:** Each id that was given up named the next one, and not the member's latest. By that rule, running the first command again would have replaced the newcomer's code.
- **Fix:** A change of id updates all her earlier ones.
- **Test:** `NewIdTest.herFirstIdLeadsToHerAndNotToTheNextHolderOfHerSecond` failed before.
