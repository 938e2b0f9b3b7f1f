# B171: Authorities that cannot reach each other say that they are well

State: fixed

- **Found by:** a model, as the second tester of the promises.
- **How it showed:** With three authorities down, a fourth was cut off from the rest. Nobody could vote, every `/health` was 200, and `status` exited with 0.
- **Cause:** An authority's health looked only at the replicas. Its detector measures against the authorities that answer, so it names nobody new once too few do.
- **Fix:** A server notes when each other authority last answered it at all. With too few in the last 10 s it is `cut_off`, and names them. `status` fails if no server reaches enough.
- **Test:** `CutOffTest.itIsNotReadyWhileItReachesTooFewAuthoritiesUntilTheClose` never saw a complaint before. `StatusLinesTest.itIsAProblemIfNoServerReachesEnoughAuthorities` has the command's side, and needs the new field. The first reproduction now exits with 0.
- **Cost:** An authority that starts alone is healthy for 10 s, and then not until enough others are up.
