# B181: The first fix of B50 misses corrections, and blanks good addresses

State: fixed

- **Found by:** a model, as the tester of the help desk's second fixes.
- **How it showed:** A printed replacement, a revocation, an old list or a deleted address each brought the old address back. Members with like ids, or a newer address, got no reminder. A read-only folder of codes stopped the mailer.
- **Cause:** The notes were kept by member, so nothing said which of two addresses was the later. Only rows that were due were noted.
- **Fix:** A note is about one code, by its index, and every row of a mailing is noted. Each change either refuses an outdated address or drops it, so only her present code's note matters. The notes lie beside the log.
- **Test:** `CorrectedAddressTest`: `noOtherChangeBringsTheOldOneBack`, `likeIdsAndNewerAddressesAreNotTakenForCorrections` and `withALogElsewhereNothingIsWrittenBesideTheCodes`. All failed before. The first reproductions now exit with 0.
- **Cost:** The notes tie an index to an address for someone who guesses it, so they are as private as the registrar's file. With `--log` in another folder the help desk does not find them.
