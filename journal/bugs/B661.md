# B661: A server resumed from a snapshot can reuse a session if no peer remembers

State: fixed, but for one limit of any design

- **Found by:** a model, in the design of [prepared sessions](../prepared-sessions.md)
- **How it showed:** Only in tests with two copies of the guard. No real snapshot was resumed.
- **Cause:** Nothing on the machine shows that it went back, so its peers are the witnesses. A peer that had restarted said nothing, and that counted as "no lost run". A commit or a response asked no peer at all.
- **Fix:** A peer's answer names its own run, and a new run is no witness until an older one has confirmed a later mark (`MarkWitnesses`). With no witness, the server drops its sessions.
  The answer to a step waits until peers have answered a new mark ([B690](B690.md)).
- **Test:** `SnapshotGuardTest.aRestoredSealerForgetsThoughEveryPeerHasRestarted` failed with `its sessions are kept`. Its neighbours cover silent witnesses, a long cut and the open session.
  `SocketsTest.aStepIsServedOnceAndItsAnswerWaitsForThePeers` covers the step. `SnapshotGuardTest.aRestoredSealerForgetsThoughItsPeerWasPutBackWithIt` is expected to fail.
- **Cost:**  A server drops what it prepared before its first peer answered.
- **Not built:** Dropping sessions whenever one peer, or three, do not remember. Three liars could then end every session all day. Holding their notes harms only them.

## What no design can fix

Take two runs that are the same until T, when server S holds a session. From then on S has the same clocks and randomness in both.

| | run A | run B |
|---|---|---|
| At T | S pauses. | S is copied. It uses the session with peers 1 to 3, while 4 to 6 cannot be reached. The copy is put back. |
| Later | Peers 1 to 3 are down, and S goes on with 4 to 6. | The same. |

S and peers 4 to 6 have the same memory and messages in both, so they do the same. In A three sites have failed, and S must go on. In B it uses the session again.
Peers that lie, or were put back with it, give the same two runs. A server with no stock would lose only the sessions that were open, and one that dropped them all whenever a peer fell silent could be stopped by one liar.
