# B2683: A rehearsal blames the nodes for the desk's own slow start

State: fixed

- **Found by:** a model, trying the Debian package as a new user, before any release had the control room.
- **How it showed:** A desk's first rehearsal, at 120 members a second for 20 s, said "The nodes did not keep up", with a p99 of 6.6 s. The next, on the same four hosts, said that they suffice, with 2.6 s.
- **Cause:** Only ten members came before the counted ones, which is too few to compile the client. The desk's mean CPU stayed under the limit at which it blames itself.
- **Fix:** Up to ten seconds of the full load come first, uncounted. A new desk's first rehearsal then had a p99 of 1.7 s. Each figure is of one run.
- **Left:** A desk that shares its cores with a busy program can be slow while its own share of them is low. It then still blames the nodes.
- **Test:** `RehearsalTest` has the number of those members. No test times a compiler.
