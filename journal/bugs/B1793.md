# B1793: A drill times a repeated hello as one that connects, and fails a test on a busy machine

State: fixed

- **Found by:** a model, in a run of the tests on overloaded cores.
- **How it showed:** `FarDrillTest` found one hello in about a hundred that was quicker than three round trips.
- **Cause:** By reading: a member who waits says hello again, on the connection that she has. The drill counted that as a greeting with connecting.
- **Fix:** At home, a hello is timed only if it is her first request to that server. `FarDrillTest` is unchanged.
- **Test:** `StepTimesTest`.
- **Cost:** None.
