# B3020: Status says that the others hear an authority which answers none of them

State: fixed

- **Found by:** a model, trying the control room as a new user. It is in release 0.7.0.
- **How it showed:** With two of three authorities stopped, their rows said "no answer, but the other authorities hear it". The survivor's row said that they did not answer it. The headline was right.
- **Cause:** `StatusLines` took a peer that was not called silent to be heard. A server measures silence against those that answer, so it names nobody once too few do.
- **Fix:** A server hears a peer only if it does not list it as unreached either. That takes 10 s, so the old line can still show for that long.
- **Test:** `StatusLinesTest`.
