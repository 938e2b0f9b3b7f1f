# B195: After one missed hello, an open ballot asks only every two minutes

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page
- **How it showed:** A browser that had been offline for 13 s learnt of the close after 92 s.
- **Cause:** Only her sealer's greeting shortened the gap, and a sealer that had once been silent was never asked again.
- **Fix:** Each hello with no greeting doubles the gap, and any greeting with room resets it. She stays with the server that answered.
- **Test:** `mishaps.test.ts`, "neither an open ballot nor the status page is stale...", which now loses a hello. With the doubling taken out, it times out waiting for the next hello. The first reproduction passes.
- **Cost:** In an outage a reader tries three more connections in her first two minutes.
