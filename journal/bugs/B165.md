# B165: The limit on a peer's connections closes honest links

State: fixed

- **Found by:** a model, as a lead from the review of B42's fix.
- **How it showed:** eight processes of one organisation, with eight threads each, called a port that allows it 32 connections. Each new connection closed another, and a request that was in flight failed.
- **Cause:** a process makes a connection for each of its threads, so an organisation's need grows with its cores, and the limit only with the server's heap and files. On the least heap, 384 cores of one organisation reach it.
- **Fix:** past half of the limit, a server asks each process that connects to use one connection to that port. The process's other connections fall silent, and so are the first to be closed.
- **Test:** `SmallHeapTest.anOrganisationWithManyThreadsLosesNoRequestToItsLimit` failed with "the connection was closed". It was not shown on real nodes.
- **Cost:** such a process hands its requests for that port to one thread. Not measured. An organisation with more processes than the limit (192 on the least heap, if the server may open 12,288 files) still loses connections.
