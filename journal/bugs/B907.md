# B907: `roll replace --list` goes on revoking codes after the deadline

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A list of 2,500 began 6 s before the deadline. 1,810 replacements were logged after it, and the command exited 0. A member with her ballot open lost her old code, and her new one was too late.
- **Cause:** The command looked at the clock once, before its first post.
- **Fix:** `TimeToVote` is asked before each post, and a post's repeats end at the deadline. A change that was never posted is withdrawn, and its member is named. The replicas have no such rule, since `roll repost` must be able to put back a revocation during the grace period. So an entry that the board was given in time is still logged, as the registrar asked.
- **Test:** `LateCodesTest`.
- **Cost:** A command that is running when the deadline is extended may stop at the old one.
- **See also:** [B1542](B1542.md), for such an entry.
