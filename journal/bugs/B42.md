# B42: A stranger or a peer ends a node, or takes its quorum

State: fixed

- **Found by:** a model, as the review of the network layer; the hellos by the project's own journal. The tiny headers, the waiting requests and the unsent heads by a model, while it fixed the rest.
- **How it showed:** pings whose acks were not read, or unfinished requests with long paths, ended a node of 384 MiB. Half frames filled its direct memory. A peer's idle connections used up its files. 16,000 requests for `/credentials` held the peers' thread for 2.6 s. A one-way message kept idle connections from closing.
- **Cause:** none of these was counted in the bound on memory, and that bound was half of the least heap, for each port. Peers' connections had no limit. Each request for `/credentials` encoded its own answer on the thread that ended the poll. A hello cost a signature, with no limit.
- **Fix:** `Callers` gives strangers an eighth of the heap over all ports, and each peer memory and connections of its own. Paths, headers and unsent acks have small limits, so that a request stays within what it counts for. `Remainder` keeps a half frame at its own size, and counts it. Heads that wait for the socket count, and requests that wait for a handler are limited. Only peers may send one-way messages. A poll ends on a thread of its own, and encodes the credentials once. Hellos past a connection's few share one allowance.
- **Test:** `SmallHeapTest` (the server died in three cases, kept 100 connections of a peer, and held 42 MB for 200 half frames), `UnreadAcksTest` ("it keeps 200 acks"), `HttpRulesTest.aStrangerWithAKeyOfItsOwnCannotSendOneWayMessages`, `HelloLimitTest` (40,000 were signed), and `CredentialsPollTest`, whose class is new. The unsent heads have no test. The first reproductions of the pings, the paths, the peer's connections and `/credentials` (a wait of 0.1 s) pass. That of the idle order passes once it allows for the stranger being closed.
- **Cost:** not measured. On the least heap, strangers hold 48 MiB where they held 192. A flood of hellos can use up the allowance that booths draw on, though not a lone member's own.
- **Later:** with the JDK's TLS in place of the native one, a half record kept its decoder's buffer, and was not counted. `JdkTlsHandler` gives it to a `Remainder` too. Before, `SmallHeapTest.unfinishedRecordsCountTowardsTheBound` kept 601 such connections ("the oldest is kept"), and in `connectionsThatStopInsideARecordKeepNoBuffer` the server dropped one of 200 that the bound had room for. The limit on a peer's connections brought in B165.
