# B311: A counter does not look for a fork again after an I/O error

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** In a test, a counter could not read its leaves when it first saw a shorter log. It wrote no evidence once they were back. It was not shown on separate processes.
- **Cause:** A head was marked as compared before the comparison.
- **Fix:** A failed comparison marks nothing, and the next look tries again. So does one that fails because its scratch file cannot grow, which by reading ended the watch.
- **Test:** `GoneBackTest.leavesThatCouldNotBeReadOnceAreComparedLater` failed with "never happened: evidence".
- **Cost:** A counter with damaged leaves reads them every 2 s while the board is shorter than its log. Not measured.
