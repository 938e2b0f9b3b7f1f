# B114: Correcting part of a postal address erases the rest

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** A new `Address 2` and `Postcode` erased the street and the town. The fix of B67 had brought this in. A list with only the street filled erased the town in 0.4.0 too.
- **Cause:** Any line passed for the street, and headings were counted in place of filled cells.
- **Fix:** Only a first line with a town or a postcode is a new address. If it lacks one that the earlier address has, it is refused.
- **Test:** `DetailsTest`: three more cases, and `aStreetWithHalfOfTheRestIsRefused`. All failed before.
- **Cost:** None.
