# B1547: An interrupted second addition can be neither finished nor revoked

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After the migration of [B900](B900.md), `add` said to revoke and `revoke` said to add. `repost` then activated the second code.
- **Cause:** The addition was barred, and stayed pending like any other.
- **Fix:** `revoke` withdraws it, and until then the list of amendments marks it as given up.
- **Test:** `SecondCodesTest.anUnfinishedSecondIsNotRepostedAndCanBeRevoked`.
- **Cost:** None.
