# B149: Readers give up on honest replicas over a thin link

State: fixed

- **Found by:** a model, as the second tester of the operator's tools
- **How it showed:** `mirror --replicas` and `audit --replicas` of ten healthy replicas at 128 kbit/s ended with "none of 10 sources answered", in 7 runs of 7. In another trial the mirror took 124 s where 0.4.0 took 51. A replica had the 4 minutes for a whole bundle, of any size.
- **Cause:** each replica in turn had 10 s for a MiB of the roll or a table, and what it had sent by then was thrown away. A first bundle that took over 5 s was asked of one more replica every 5 s, and the copies shared the link, so all fell silent or missed their time.
- **Fix:** `Portion` asks for little at first, 16 KiB or 8 entries, and doubles that while an answer takes under a second more than the quickest. So no request is long on any link. Each part of a bundle is checked against its hash tile. A slow replica is left between two ranges, and the next goes on from its last byte. Only whole blocks count towards what is "far slower than the others".
- **Test:** `ThinLinkTest` mirrors four replicas over real sockets at 400 kbit/s, and counts what crosses. Long files took 62 s and 3.2 times their bytes before, and take 1.02 times.
- **Cost:** a reader's first bundle and each long file take five or six more round trips. If a link becomes thin later, one read can still fail, and the next starts small again.
- **Tried and failed:** giving up a slow bundle and asking for less was rejected unbuilt. What the sender has written still crosses the link, ahead of the smaller answer. So was more time for each MiB that has come, which lets a liar hold a reader for an hour.
