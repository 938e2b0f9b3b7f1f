# B186: With one authority off, `status` fails in every normal close

State: fixed

- **Found by:** a model, as the third tester of the fixes to closing
- **How it showed:** From 15 to 33 s after the grace, `status` exited with 1 and blamed the clocks.
- **Cause:** Since the fix of B142 a silent counter delays the close by 30 s, and `status` allowed 15.
- **Fix:** It allows 30 s more while a counter does not answer it. Since [B210](B210.md) it always does.
- **Test:** `StatusProbeTest.aCloseIsNotOverdueWhileCountersWaitForASilentOne`, which was written with the fix. With the fix taken out it fails, on "The close is overdue by 40 s".
  The tester's script now exits with 0.
- **Cost:** A close that is stuck shows 30 s later while a counter is down.
