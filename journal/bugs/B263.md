# B263: The scenario `overload` waits for a line that no longer forms

State: fixed

- **Found by:** a model, in rerunning the scenarios.
- **How it showed:** It failed in two runs of two with "waited 60 s until 100 members wait in line". On 0.4.0 that line formed after 8 s.
- **Cause:** It told an overload by the lines at the gates. The crowd now waits for handshakes, and the gates' lines stay short. Which fix moved it there was not established.
- **Fix:** The test was wrong, and is replaced: 12 s after the crowd began to come, half of it must still be waiting. `backlog-close` and `backlog-deadline` still demand a line at the gate.
- **Test:** The scenario, which then passed on six cores. The last of the crowd had her receipt 58 s after arrivals stopped, against 47 s on 0.4.0, in one run each.
- **Cost:** None.
