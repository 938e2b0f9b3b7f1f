# B1202: One garbled heading in the member list stops every change at the desk

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A heading held U+FFFD, and each new code was refused with "Type it again".
- **Cause:** The check of [B909](B909.md) was applied to the roll's own headings.
- **Fix:** It is applied to names and cells. A typed heading must be the roll's anyway.
- **Test:** `MemberRowTest.aGarbledHeadingOfTheRollStopsNothing`.
- **Cost:** None.
