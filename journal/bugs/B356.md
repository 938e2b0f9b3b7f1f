# B356: Silent authorities keep a look-up from a board that has moved

State: fixed

- **Found by:** a model, as a lead from an earlier pass.
- **How it showed:** Only in a test. The look-up of [B244](B244.md) gave each silent authority 5 s in turn, and ends after about 10 s.
- **Cause:** It asked one at a time.
- **Fix:** It asks the next as well after her usual patience with a node.
- **Test:** `hours.test.ts`, "silent authorities do not keep a look-up...", saw one of three asked before.
- **Cost:** A slow authority may cost one more connection.
