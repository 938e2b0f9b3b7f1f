# B3030: A worker that has just started can refuse entries that it holds

State: fixed

- **Found by:** `RestoreTest`, in one run of the suite. It is in release 0.7.0.
- **How it showed:** The only replica that ran answered 503 for an entry under its saved head. In many repeats on full cores that came once more, and a second look at its own disk then found the entry.
- **Cause:** It had not yet read its earlier runs' batches. It waits 1 s for that and looks again. By reading, it skipped both if the reading ended during its first look.
  Reading that takes longer gives a 503 too, which the API allows: a planted delay of 2.5 s gave the same failure. We do not know which of the two the suite met.
- **Fix:** It notes whether the batches are read before it looks.
- **Test:** None forces the race. The case in `RestoreTest` now waits until that worker shows the entry, and passes with the planted delay.
