# B1060: On a slow uplink, copies of a large ballot crowd each other out

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Her ballot had 33 or 43 KB, and her uplink 128 kbit/s. After a drop of 10 s she had no receipt in a minute. At 64 kbit/s it took no drop.
- **Cause:** She counted her own upload as the node's silence. So she sent further copies, and cut each off after 8 s, unfinished.
- **Fix:** A page cannot see how much has left. So once a ballot of over 10 KB has gone unheard for 3 s, she withdraws its copies and tries nodes with small requests. The first to answer gets one copy, which has her link to itself for as long as it needs at 40 kbit/s (`Uplink`, and the page's twin). A server allows a body that time too.
- **Test:** `SlowUplinkTest`. A third of the traces have a large ballot, which holds the page to the same rule.
- **Cost:** Only for such ballots: a round trip before each later post, and up to 15 s for each node that answers the small request and then says nothing.
