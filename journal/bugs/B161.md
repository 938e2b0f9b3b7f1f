# B161: The pages wait for silent nodes in turns

State: fixed

- **Found by:** a model, as a lead from an earlier test of the pages
- **How it showed:** With a mirror, and nodes that dropped packets, a page took 11 s.
- **Cause:** At most f + 1 replicas were asked at once, so each group of silent ones cost 5 s more. After the deadline, the voting page also asked the mirror last.
- **Fix:** Once f + 1 are silent, the rest are asked together. A silent server sends the page to the mirror at once.
- **Test:** `hours.test.ts`, "silent replicas are waited for together...", which never got as far as the fifth of ten.
- **Cost:** Where replicas take seconds to answer, a reader connects to all of them.
- **Tried and failed:** On paper, showing the mirror's figures while the authorities are asked. A damaged copy would then show a wrong result for a moment (B74), so one wait of 5 s remains.
