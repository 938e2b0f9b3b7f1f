# Answers name their election

**The problem.** Seven bugs (B83, B105, B106, B280, B284, B336, B352) had one cause: a node of another election, usually a rehearsal on the same keys, answered, and a reader believed its unsigned word. Each reader got its own patch, so each new reader could repeat the bug.

| option | verdict |
|---|---|
| The id in every path | Not built. It changes every documented path, and tools that know only a node's address could no longer read `/checkpoint` or the tiles. |
| The id in a request header, which the node checks | Not built. A browser would send a preflight before each request, which costs a round trip. |
| **The id in every answer, which the one client checks** | Chosen. `Directory` adds it and checks it for every Java process, and `followNotices` checks it for the pages. HTTP/2 sends the repeated header as an index. |

A request still reaches the wrong node. That does no harm: what changes a node's state is signed for one election, and sequencers' paths already end with the id (B83).
The readers' own checks stay, since they also hold against a node that lies, and this header does not.
