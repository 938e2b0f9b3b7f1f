# B740: A move between sections can leave a member with no code

State: fixed

- **Found by:** a model, reading the guide before release.
- **How it showed:** `roll revoke` took her code, and `roll add` was then refused, since the new section had no spare or no such weight.
- **Cause:** The log refused one amendment across bands, so one change took two.
- **Fix:** The log takes it, and counts it against the cap of the section that she leaves. `roll replace --move` and the desk post it. [The options](../amendments.md#a-move-between-sections).
- **Test:** `SectionCodesTest.aMoveIsOneAmendmentAndARefusedOneLeavesHerHerCode`, which failed under the old rule; `DeskSectionsTest`; `SectionsTest.aMoveOutOfASectionSharesItsCapWithRevocations`.
- **Cost:** None for a ballot. No stored bytes changed.
