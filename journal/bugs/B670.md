# B670: A member who passes over slow sealers sleeps through the officer's close

State: fixed

- **Found by:** the check of the promises under faults
- **How it showed:** With three sites dead and four starved, `quorate close` closed after 82 s of its 300. Of 805 who had pressed Cast before it began, 52 were refused. Each had been greeted two to four times.
- **Cause:** She left up to three sealers that named themselves slow, and each cost her a gap of up to 12 s, as did every dead one between. Servers count a member only from her open, and allowed one gap for those whom they had turned away.
- **Test:** `SlowSealerTest`, whose two cases failed before. `UnfinishedMembersTest` has the longer allowance.
- **Fix:** She passes a sealer over only while she has another live server, or a quick try left. She stays if the greeting names more than a ballot can go without. A server allows a gap more for each silent authority, and one for a replica.
- **Cost:** With three sites down, a close waits a minute after a full server last turned somebody away.
