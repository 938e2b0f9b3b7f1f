# B149: Readers give up on honest replicas over a thin link

State: fixed

- **Found by:** a model, as the second tester of the operator's tools
- **How it showed:** `mirror --replicas` and `audit --replicas` of ten healthy replicas at 128 kbit/s ended with "none of 10 sources answered", in 7 runs of 7. In another trial the mirror took 124 s where 0.4.0 took 51. A replica had the 4 minutes for a whole bundle, of any size.
- **Cause:** each replica in turn had 10 s for a MiB of the roll or a table, and what it had sent by then was thrown away. A first bundle that took over 5 s was asked of one more replica every 5 s, and the copies shared the link, so all fell silent or missed their time.
- **Fix:** `Portion` asks for little at first, 16 KiB or 2 entries, and doubles that while an answer takes under a second more than the quickest. So no request is long on any link. Each part of a bundle is checked against its hash tile. A slow replica is left between two ranges, and the next goes on from its last byte. Each copy of an answer that is under way doubles the wait before one more is asked for, and a part that fails is tried again at the least size. Only whole blocks count towards what is "far slower than the others".
- **Test:** `ThinLinkTest` mirrors ten sources over real sockets at 400 kbit/s, and counts what crosses. With four sources, long files crossed 3.2 times before, and cross 1.02 times. Bundles crossed 4.5 times without parts. The first reproduction passes: three mirrors took 112 s at most, and the control with one replica 101 s.
- **Cost:** a reader's first bundle and each long file take six or seven more round trips. Three silent sources in a row cost seven times the wait for one, where they cost three, and 5 s each at most. A bundle that no source has is asked for twice.
- **Tried and failed:** parts alone, from 8 entries, failed the first reproduction in one mirror of three, and the others carried 1.4 and 1.6 times the bytes: a part seemed silent until its first 16 KiB had come. Giving up a slow bundle and asking for less was rejected unbuilt. What the sender has written still crosses the link, ahead of the smaller answer. So was more time for each MiB that has come, which lets a liar hold a reader for an hour.
