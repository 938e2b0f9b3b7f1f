# B1705: With two registrars, a member whom only one file's migration renamed cannot be revoked

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** On release 7191dd6e one registrar's file had missed her ([B900](B900.md)), and the other refused to add her again. The migration called her `ID (first code)` in the first file alone. The second then found no request for her under either id.
- **Cause:** A request names her by her id in the first registrar's file.
- **Fix:** The second finds a request under either form of the id, and checks as before that it revokes the code in her own file. Each gives the id that her file has, and is told it if she gives the other.
- **Test:** `SecondCodesTest.twoRegistrarsChangeHerCodeThoughOnlyOneFileHasRenamedHer`.
- **Cost:** None.
