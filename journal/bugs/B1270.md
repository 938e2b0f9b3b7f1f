# B1270: A batch's upload counts against its time-out, so a short burst jams the links between replicas

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Replicas had uplinks of 10 Mbit/s, and 3,000 members pressed Cast within a second. The links needed 6 s for that. They carried 1,140 MB in 92 s, and nobody got a receipt.
- **Cause:** The 2 s for an ack included the upload. All batches shared the link, timed out together, and were sent again whole.
- **Fix:** When that time is up, the origin puts a ping behind the body, and counts anew from its answer. A server that is reading a peer's bodies pings it each second, so that a full connection is not cut as a dead one. A peer's body may take five minutes.
- **Test:** `PeerUploadTest`.
- **Cost:** A request to a peer that has gone silent fails when its connection is cut, after 4 or 5 s, and not after 2. Other workers are asked as soon as before.
- **See also:** [B1430](B1430.md), for a longer burst, which this fix does not cure.
