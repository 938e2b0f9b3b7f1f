# B2900: A replica that once beat for ever gets no head on a quiet log

State: fixed

- **Found by:** `quorate drill independent greedy-liars`, in [the check of 0.7.0](../independent-check.md#the-promises-of-070)
- **How it showed:** Two replicas stopped lying after the last opening. They took in all 10,249 entries and were `up`, but their saved head stayed at 3,292. The scenario waited 60 s for the first, and stopped.
  The third liar had sent large answers and no beats in that round, and had the head within 2 s.
- **To repeat it:** On a board of four, have one replica tell `endless-beats` while 16 ballots are cast. Then end the lie, and cast no more. After 15 s it served a head of 20 entries of 36, and its `/health` was 200.
  After `large-answers` it had the head in 0.7 s, and after a restart in 1.3 s.
- **Cause:** A replica that lacks a head asks for its signatures, and peers answer through their `RepeatQueue`. That has one envelope under way for each peer. `PeerOutbox` listened for beats only so that an envelope on a full link is timed from its arrival.
  So every beat restarted its time-out, and it never left. The drill's liar goes on beating for old requests after its lie has ended, so those queues never moved. Only the liar's own queues stopped.
- **Fix:** An honest sequencer answers at once, and never beats. So the first beat fails the request (`Heartbeats.upTo(0)`), and nothing changes between honest replicas. The steps above now give the head in 0.2 s, in one run.
- **Not chosen:** A limit on the whole request is a constant that some thin link would miss, and the envelope would then be sent again into the full link. Ending the liar's beats with its lie would only have hidden the fault, so the liar is unchanged.
- **Test:** `PeerOutboxTest`, which failed before the fix, and `HeartbeatsTest.aBeatTooManyFailsItsRequestAndTheServerIsTold`.

## What an endless beater can still hold

By reading, the product listens for beats in three places. Beats prolong no other request.

| request | its limit | what the liar holds |
|---|---|---|
| A sequencer's repeats | No beat | Nothing |
| A worker's request for an ack | 120 beats, each within 2 s of the last, or the silence that a full link allows | That request, and its bytes of the 16 MiB that may await the liar itself |
| A member's, in Java and in the page | Her own clock ends each, except a post that a node has acked | That post's connection, until she has a verdict or leaves it. The time of her next try counts from the first ack, and further beats cannot put it off |

With no beat, a liar can also keep the first two from being seen to arrive. That ends after five minutes, and it too holds only what is meant for the liar.
