# B682: A drill counts a member's reading as a wait for the close

State: fixed

- **Found by:** a model, looking for a timer
- **How it showed:** In every run of `far-sites-fail` the last answer came 5.0 s after the close.
- **Cause:** There was no timer. That workload's seed schedules a repeat at 116.69 s, by a member who first presses Cast at 122.77 s. The close is at 118 s.
  A repeat is played once the first visit has ended, but the report counted it as waiting from its scheduled time.
- **Test:** `ReportsTest.aRepeatDoesNotWaitWhileItsMemberIsStillReading` failed before.
- **Fix:** `after_close` dates a repeat from the end of the first visit.
- **Cost:** Older figures for `last_answer_s` are too high where members read and repeat.
