# B2223: Three authorities with late masks cost a full service 40% of its receipts

State: fixed

- **Found by:** `LingeringTest` and `OrElseTest`, on their first run with the new member
- **How it showed:** In a simulated overload, three authorities gave their masks late and sealed well. Receipts were 58 to 64% of capacity, against 84 to 90% with none late.
- **Cause:** The lights named the three, so every member passed over them, and four sealers did the work of seven.
- **Fix:** While the proven wait is over 1 s, no authority that has a light is out.
- **Cost:** In a backlog, a liar that gives no masks and keeps its light gets its seventh of first tries, as any other liar does.
- **Test:** Those tests, which ask for 95% of the healthy rate, and a case in `testdata/vectors/lights/view.txt`.
