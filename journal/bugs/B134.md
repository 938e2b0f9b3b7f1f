# B134: A logged ballot counts though its receipt never reached her

State: a limit

- **Found by:** a model, in comparing the documents with the promises.
- **How it showed:** The answer to her post is lost, and the tally holds her ballot.
- **Cause:** The board cannot know what reached her.
- **Fix:** None is possible while messages can be lost. Take a run in which she gets her receipt and is never heard from again, and the same run with that last message lost. Every node sees the same in both, so both have one tally. Promise 1 puts her ballot in the first. So the product keeps the half that loses no vote: the tally holds the ballots for which a quorum has signed a receipt. Her client posts the same ballot until it has one, and she can fetch it with her code, from a mirror too.
- **Test:** `LostReceiptTest.aQuorumHasSignedHerReceiptAndSheCanFetchIt`. It replaces an expected failure that demanded the impossible half.
- **Cost:** None.
- **Tried and failed:** On paper: a step in which she acknowledges the receipt. If that is lost, she holds a receipt and is not counted, which is worse. A receipt for the acknowledgement is the first case again.
