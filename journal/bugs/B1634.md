# B1634: Beside a busy desk, a command says that the board has lost a change

State: fixed, and never released

- **Found by:** a model, as a tester of the fix of [B1549](B1549.md).
- **How it showed:** While clerks sent new codes, one `roll lookup` in 14 said to run `roll repost`. Nothing was lost.
- **Cause:** The command gives up the register while it fetches entries. A change that was logged meanwhile was in the register, and not in the board's earlier answer.
- **Fix:** It allows for such changes again after its last wait, just before it compares the two.
- **Test:** `SharedRegisterTest.norIsOneThatIsMadeWhileAnEarlierOneIsLookedUp`, seen failing.
- **Cost:** None.
