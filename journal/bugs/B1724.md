# B1724: An honest device fails the check if the session of a scanned square is lost

State: open

- **Found by:** a model, as what the fixes of [B1100](B1100.md), [B1720](B1720.md) and [B1721](B1721.md) left.
- **How it shows:** The checker says that the check has failed, and sends her to another device. No ballot is lost or changed. It takes one of these:
  - She reloads or closes the voting page after she has chosen to test.
  - Her sealer restarts or stays down, or its reply to the test is lost.
  - Her session fails after she has pressed Cast, or the reply to that request is lost. A request that never arrived is sent again ([B2094](B2094.md)).
- **Cause:** A mark opens only with her session's secrets and her sealer's part. Each is in one process's memory.
- **Why the checker cannot pass it:** A device whose mark has other answers can show just the same screens and links, since it need only say that the session is lost. So any rule that passes the honest device lets that one out of its test. After Cast the device knows her choice, and a second square would let it cheat on a member who does not toss again.
- **Why the device cannot open it alone:** If it could open a mark that the checker can also find in the log, the opening would prove her vote.
- **Options that were not built:** Keeping her part over a reload puts it on her disk, where it gives her vote to whoever also has her sealer's part. A sealer that repeats a test's reply would mend only the lost reply.
- **Tried and undone:** A question to her on the checker ([B1431](B1431.md)).
- **Test:** `device-check.test.ts`, "it passes if she had chosen to test, too", is expected to fail.
