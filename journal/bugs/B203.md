# B203: `extend` is slow while the board has no quorum

State: open

- **Found by:** a model, in running the scenario `extension`.
- **How it showed:** With one replica of four up, each of two rounds of `extend` took 13 to 19 s, on eight cores. The extension won, but its 40 s had run out before the scenario started the board again.
- **Cause:** By reading: the command asks the board four times or more in turn, and each question waits 3 s for a quorum. It also waits 10 s for the log if any one worker took the signature.
- **Fix:** None yet. It could ask its questions together, and wait for the log only if a quorum answered.
- **Test:** The scenario `extension` of `quorate drill independent` fails. No test in the build shows it, since those assert no timings.
- **Cost:** None.
