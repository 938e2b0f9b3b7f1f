# B351: A new postal address is passed over if the roll's postal headings are unknown

State: fixed

- **Found by:** a model, as a lead from an earlier pass.
- **How it showed:** Only in a test. The roll had `Ulica` and `Miasto`, and a list's `Nowy adres` was kept as one more column.
- **Cause:** The check of [B240](B240.md) held only for a member with a known street.
- **Fix:** Where the roll has no heading for a street, any other cell of hers may be her address, and the same refusal holds.
- **Test:** `WhoIsMeantTest.norIsItWhenTheRollsPostalHeadingsAreUnknown` exited with 0 before.
- **Cost:** With a roll that has only a column like `Branch`, a list must lose a column like `Reason`.
- **Tried and failed:** Refusing known postal headings too was weighed and dropped: a roll with no addresses could never be given one. So `Address` beside `Ulica` is taken, and `mail letters` goes by what `--address` names.
