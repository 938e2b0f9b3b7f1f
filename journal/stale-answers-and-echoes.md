# Stale answers and echoes

## "She has not voted"

A client believes it from f + 1 replicas. But f liars and one honest replica that was cut off could all say so of a member
who had a receipt. A test showed the cut-off replica doing it.

| option | verdict |
|---|---|
| The client asks a quorum | Seven connections from a phone instead of four, and still wrong if a worker lags behind its own sequencer. |
| A replica refuses when it has not heard a quorum lately | Wrong for as long as "lately" is, and receipts take 30 ms. |
| **The replica asks a quorum for their sizes, and waits until it has as much** | Chosen. A receipt's signers and that quorum share an honest replica. It needs no clock. |

Look-ups share polls, 50 a second at most for a sequencer. A sealer that wants only a hint asks `/hints`, which does not poll, for many members at once.

## Echoes

A replica that posts all its ballots to the others made each of them verify, send and store every one. In a test with four
replicas, 100 ballots were sent 1,200 times, where 300 would do. That drains the honest replicas' quotas.

| option | verdict |
|---|---|
| Drop a ballot already seen in a peer's batch | The echoes arrive first, and at other workers than the batch. A liar could also censor by sending a batch that it never certifies. |
| Refuse posts from replicas' keys | It can post with no key. |
| **Hold the ballots of a connection whose ballots mostly reach the log through others** | Chosen. Replicas take turns by the member's number, so one copy goes at once. Nothing is refused. |

New connections share one record, or the liar would open one for each ballot. While it does that, a member who posts
directly may be held for up to f + 1 steps of 200 ms. Servers that post for members have records of their own.
