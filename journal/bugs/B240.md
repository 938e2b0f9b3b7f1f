# B240: A new postal address under an unknown heading is passed over

State: fixed

- **Found by:** a model, as a lead from an earlier pass.
- **How it showed:** A list for `roll replace` had `New address` beside `Address`. It was kept as one more column, and the letter went to the old address. A mistyped e-mail address in a new column raised no doubt either.
- **Cause:** A heading that was not understood was taken to be harmless.
- **Fix:** For a member who has a postal address, a filled cell under a heading that is neither the roll's nor a usual one is refused, whatever it says. Any `@` in a new column is a doubt. Each refusal names the member or the line.
- **Test:** `WhoIsMeantTest.aCellThatMayBeHerNewPostalAddressIsNotPassedOver` and `aMistypedAddressInANewColumnIsADoubtToo` exited with 0 before.
- **Cost:** Such a list must lose a column like `Reason`. A column that the first list had keeps the meaning that it had there: `roll check` and `mail letters` say which they read.
- **Tried and failed:** Knowing words like "new" was weighed and dropped: "Moved to" would pass.
