# B2900: A replica that once beat for ever gets no head on a quiet log

State: open

- **Found by:** `quorate drill independent greedy-liars`, in [the check of 0.7.0](../independent-check.md#the-promises-of-070)
- **How it showed:** Two replicas stopped lying after the last opening. They took in all 10,249 entries and were `up`, but their saved head stayed at 3,292. The scenario waited 60 s for the first, and stopped.
  The third liar had sent large answers and no beats in that round, and had the head within 2 s.
- **To repeat it:** On a board of four, have one replica tell `endless-beats` while 16 ballots are cast. Then end the lie, and cast no more. After 15 s it served a head of 20 entries of 36, and its `/health` was 200.
  After `large-answers` it had the head in 0.7 s, and after a restart in 1.3 s.
- **Cause:** By reading: a replica that lacks a head asks for its signatures, and peers answer through their `RepeatQueue`. That has one envelope under way for each peer. `PeerOutbox.deliver` lets every beat restart its time-out, and never leaves.
  The drill's liar goes on beating for old requests after its lie has ended, so those queues never move. Only the liar's own queues stop. Honest replicas that were cut off or paused had the head within 0.7 s.
- **Test:** None is marked as expected to fail, since no promise covers a replica that lies. The scenario shows it.
- **Next:** Give that request a limit that a full link can meet, and end the liar's beats with its lie.
