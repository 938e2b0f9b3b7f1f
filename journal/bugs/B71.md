# B71: `close` says "refused", and the order closes the election later

State: fixed

- **Found by:** two models, as the testers of the count and of the promises
- **How it showed:** With two clocks an hour slow the command said that voting goes on. When one was set right, the election
  closed.
- **Cause:** "Not yet" and "never" were both a plain 409. The workers that had taken the order went on asking for acks without
  end.
- **Fix:** "Not yet" has the header `Early`, and the command asks such a replica again. It ends by saying that the order may still
  take effect, and until when. It says that voting goes on only if a quorum shows the log open. A worker stops offering an order
  that is ten minutes old, so a slow clock cannot ack it an hour later. A lying replica can still keep acks, and a certified order
  waits for a stalled board.
- **Test:** `DeadlineTest.anOrderThatTooFewTookIsNotSaidToBeRefusedAndLapses` and
  `ClosingOrderTest.votingIsSaidToGoOnOnlyIfAQuorumShowsTheLogOpen`, which both got "refused, and voting goes on" before. The
  first reproduction, counters 6, now exits with 0.
- **Cost:** With a wrong clock the command takes its whole `--wait` to say so.
