# B53: Documents that are false

State: partly fixed

- **Found by:** models, in several reviews.
- **How it showed:** The changelog's upgrade step needed the new release without saying so, and called three faults fixed that remained in part. The README's burst had lost members in an earlier run. One row of the questions' table, one of the operators' faults and the bound on connections were wrong.
- **Cause:** They were not changed with the code, or said more than the runs showed.
- **Fix:** Those statements are corrected. **Open:** nobody has yet read all the documents against the fixed code, and `docs/performance.md` is only marked as being of 0.4.0.
- **Test:** None: no test can show a false sentence.
- **Cost:** None.
