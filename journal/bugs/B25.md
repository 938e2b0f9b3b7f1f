# B25: False beats, late alarms or a sleeping device keep her from trying

State: fixed

- **Found by:** a model, as the review of casting
- **How it showed:** A sealer's beats kept her post from the fourth replica for 30 s. Alarms that rang late excused a silent sealer for ever. One who woke 25 s before the deadline made no try.
- **Cause:** Her probes doubled at a liar's bidding, each late alarm was a new excuse, and her last call depended on her clock.
- **Fix:** Probes do not double. A request is excused once. With the purse gone (B26), no try depends on her clock.
- **Test:** `HeldUpTest`, which is the first reproduction, and `OrElseTest.threeSealersThatHoldHerAfterAnOutageDoNotCostHerTheVote`. Before the fix they gave 30 s, one try in 15 s, and 1,569 receipts for 1,975 members.
- **Cost:** In 15 s with no quorum a member makes 7 connections at most, where the test allowed 5.
