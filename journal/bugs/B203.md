# B203: `extend` is slow while the board has no quorum

State: fixed

- **Found by:** a model, in running the scenario `extension`.
- **How it showed:** With one replica of four up, each of two rounds of `extend` took 13 to 19 s, on eight cores. The extension won, but its 40 s had run out before the scenario started the board again.
- **Cause:** The command asked for the close and for the extension in turn, and each question waited 3 s for a quorum. It also asked again for 10 s if any one worker took the signature.
- **Fix:** It asks both at once, and its own counter meanwhile. After the post it looks at the log only if a quorum answered or a worker refused, since a worker that takes a signature has said that its log is open.
  So with no quorum it waits for the board once.
- **Test:** `LaterCloseTest.withNoQuorumItWaitsForTheBoardOnceAndAgainOnlyIfItWasRefused` counts the waits, and got 2 before the signature and 4 after it before the fix.
  The scenario `extension` now passes on eight cores, where the two rounds took 14 s together. On three cores it failed twice, and both times the machine was too slow to serve its voters before the deadline.
- **Cost:** If the board regains its quorum just after the post, the command says "takes effect", where it might have seen "in effect". Nodes that
  drop packets still cost 3 s at each of its five steps that must be in order: reading and writing the hold, the post, the lists, and the whole extension.
