# B690: After a snapshot, a member can repeat a step on her own connection

State: fixed

- **Found by:** a model, in fixing [B661](B661.md)
- **Cause:** A step that asks no peer is a function of the server's memory and the request. So from one snapshot, one commit got a seal and another got `k`, with which she could prove her vote.
- **Fix:** The server takes a commit or a response at once, and holds its answer until peers have answered a mark that it made afterwards. If it has dropped its sessions meanwhile, she gets 404. Outside a crowd it sends that mark at once.
  The first plan was to ask before the step, as it did for a step on another connection. But two commits could then both pass, and race differently in two runs of one snapshot.
- **Test:** `SessionTest.aStepOnHerOwnConnectionWaitsForThePeersToo`, and the case after it. No real snapshot was resumed.
- **Cost:** Two more round trips between authorities for each ballot, which by arithmetic is 120 ms at 60 ms apart. She notices them only if she presses Cast before her ballot is ready. A quiet server sends each peer up to two more empty frames for a ballot. The crowd's simulator leaves this wait out.
