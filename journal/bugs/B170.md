# B170: A move that lost when two notices were joined takes effect later

State: fixed

- **Found by:** a model, as the second tester of the operator's tools
- **How it showed:** Two machines moved one address apart, and one move won. The server later moved back. At a plain restart, the
  node signed the losing move, and everyone called an address where nothing ran.
- **Cause:** A join appended every change of the other notice that was possible at that time, and the losing notice stayed in a folder.
- **Fix:** A change is appended only if both notices have done the same with its addresses until then, and no change that was left
  out names one. Notices only grow, so what is left out once stays out.
- **Test:** `OwnNoticesTest.aMoveThatLostStaysLostWhereverTheServerGoesAfterwards`, in which the move came back before. The tester's script now exits with 0.
- **Cost:** None.
