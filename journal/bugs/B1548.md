# B1548: A restore puts back an addition that was withdrawn

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Registrar 2's `add` was interrupted, and registrar 1 withdrew it with `revoke`. That wrote no request, so registrar 2 could not follow. A restore added the member.
- **Cause:** The list had a withdrawn signature like a pending one.
- **Fix:** The list marks it as given up, so it is put back only if someone saw it logged. `revoke` writes an empty request, with which registrar 2 withdraws hers.
- **Test:** `WithdrawnRequestTest.aWithdrawnAdditionThatTheSecondHadBegunIsNotPutBackAndEndsInHerFileToo`.
- **Cost:** A flag in version 3 of the list.
