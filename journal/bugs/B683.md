# B683: A drill's racer waits 3 s at each silent replica

State: fixed

- **Found by:** drills with far sites that fail
- **How it showed:** The longest waits were 3.2, 6.2 and 9.2 s. In a run with many racers, all such waits were theirs.
- **Cause:** A racer pressed Cast as she came, and posted only after her reading. Her patience is a quarter of her wait, up to 3 s, so her device took the reading for an overload.
- **Test:** None of its own. `far-sites-short` with `race_share` and `malformed_share` at 0.03 had a longest wait of 7,242 ms before, and 1,530 after: one run each, of about 10,100 ballots.
- **Fix:** She reviews on both devices until the moment of her Cast.
- **Cost:** None. A member who has really waited for 12 s still gives each silent node 3 s.
