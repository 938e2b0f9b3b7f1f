# B2961: A server's longest wait counts the same seconds at home and in its line

State: fixed

- **Found by:** a model, tracing [B2960](B2960.md). It is in release 0.7.0.
- **How it showed:** 43 s after the first member came, a server's `longest_wait_ms` was 54 s. Nobody had waited over 34 s. `status`, the log, the alerts and the desk all read that figure.
- **Cause:** It added the time of the first in its line to how far its light's call is behind now. A long line slows the call, so her time in the line was in both.
- **Fix:** `HomeWaits` remembers how far the call was behind when she joined. `/unfinished` keeps the larger sum, since the officer's close should rather wait too long.
- **Test:** `FrontDoorTest`.
