# B37: One liar's large or unfinished answers exhaust honest heaps

State: fixed

- **Found by:** models, as the reviews of the network, the count, casting and the board.
- **How it showed:** a liar answered each request with 30 MiB and never ended it, and honest nodes died of `OutOfMemoryError` within a minute. A peer that talked and read nothing kept the bodies of requests that had timed out.
- **Cause:** the limit of 32 MiB was for each answer, whatever was asked, and nothing bounded the sum. Fetches that a worker gave up were not cancelled. A stream was closed only once its reset had been written, and 32,768 acks or resets could wait on one connection.
- **Fix:** a request takes 512 KiB unless it states more, and fails as soon as it is past that. `UnfinishedAnswers` bounds the sum for each organisation's key, over all of its servers, with headers and the overhead of small chunks. A request that is given up closes its stream at once. Cancelling reaches the request through `PeerPorts`. A full queue of one-way messages still checks its link.
- **Test:** `LyingServerTest.anAnswerFailsAsSoonAsItPassesTheUsualLength` and `oneOrganisationsUnfinishedAnswersAreBoundedInAllAndFreedAfterwards` (all was held), `BadLinkTest.requestsThatTimeOutAtAPeerThatTalksAndDoesNotReadAreLetGo` (197 MiB held) and `oneWayMessagesFindANewConnectionThoughTheDeadOnesQueueIsFull` (none in 20 s). The first reproduction passes on real processes.
- **Cost:** not measured. On the least heap, fetches from one honest replica that together pass 18 MiB fail, and are asked again.
- **Tried and failed:** closing the stream alone freed nothing, since the unwritten reset still pointed to the request through its stream.
