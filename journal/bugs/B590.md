# B590: Sessions for large ballots can fill a server's heap

State: fixed

- **Found by:** a model, by reading
- **How it showed:** It was not seen in a run. Between commit and respond, a session with an escrow slot keeps one scalar for each lane: 60 bytes with its reference. At 280 lanes that is 17 KB.
  The table took one session for each 4 KiB of heap, so members who stop after the commit could use four times the heap.
- **Cause:** The allowance was version 2's, whose sessions have one size.
- **Test:** `SessionTableTest`. It checks the sum, and does not weigh a real session.
- **Fix:** The allowance grows by 120 bytes for each lane of the election's largest ballot.
