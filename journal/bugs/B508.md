# B508: A second tab says that her ballot is saved, though only the first tab's is

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** Two tabs cast different answers while offline. Both said "Your ballot is saved".
- **Cause:** The wait was drawn before storage had said whose ballot came first, and had no way to say so.
- **Fix:** The wait comes from [the same function](../what-she-is-told.md) as the outcome, which says that this tab's answers will not be used.
- **Test:** Both "offline" tests of `tabs.test.ts` failed before.
