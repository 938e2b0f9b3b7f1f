# B39: Slow holders make the last bundle unreadable

State: fixed

- **Found by:** a model, as the review of the board.
- **How it showed:** two liars with neighbouring numbers answered fetches late and empty. No honest worker got their batches, so nobody could read the closed log. One liar kept an honest worker `damaged`.
- **Cause:** a search asked holders in a fixed order from the origin on, and all shared one deadline of 5 s. A liar could also list a hundred workers, each of which was waited for.
- **Fix:** a search gives each replica its own patience, however many workers it lists, and ends only when each has had its turn. It starts at a random one, and cancels what it gives up. Each replica has one copy in the vote on damaged bytes.
- **Test:** `BatchFetcherTest`. Before the fix the search found nothing, sent liars 101 requests where 4 do, and left them open. The first reproduction passes, with one liar and with two.
- **Cost:** not measured. A liar that trickles costs a search 5 s when its turn comes before an honest holder's.
- **Tried and failed:** asking the next holder while the first is open was rejected unbuilt: on a thin link the downloads would share it, and all miss their time.
