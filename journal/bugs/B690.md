# B690: After a snapshot, a member can repeat a step on her own connection

State: open

- **Found by:** a model, in fixing [B661](B661.md)
- **Test:** `SessionTest.aStepOnHerOwnConnectionWaitsForThePeersToo` is expected to fail. It shows that the step asks no peer. No snapshot was resumed, and no connection wound back.
- **Fix:** Known, and not made for its cost: `CastingServer.hasMoved` would be true for every commit and response.

A step that asks no peer is a function of the server's memory and the request. So from one snapshot, one commit gets a seal and another gets `k`. Only a message to a peer, sent after the request came, can prevent that.
On her own connection we do not send one: two more round trips would add 120 ms or more, at 60 ms apart, for each member who presses Cast before her ballot is ready.
To use the gap, someone needs her connection's keys and its state at the snapshot, and must get there before the first peer's answer. Whoever has those keys and a recording can already check her story ([B132](B132.md)).

Asking the peers during her own round trip does not help. The snapshot can be taken after their answer and before her request.
