# B950: With the same server down at every authority, half the members found no other in time

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Seven authorities had two servers each, and every server 1 was stopped. Members came 25 s before the deadline. Those with an even index were told that it was too late to begin.
- **Cause:** She asked the same number at every authority, and the next only after a whole round. By then her tries were 12 s apart. She picked workers in the same way.
- **Fix:** A try that brings no word goes on to that organisation's other processes, [in waves](../picking-a-process.md). The page does the same.
- **Test:** `MemberOutagesTest`, and the traces that hold the page to Java's member.
- **Since [the new member](../new-member.md):** lights pick a server that runs (`FailingNodesTest`, `PostTaskTest`). [B2220](B2220.md) has the case with no lights.
- **Cost:** A crowded server is silent too, so a crowd dials more. In simulation, at ten times capacity, three servers an authority gave as many receipts as before, and eight gave 8% fewer. With one, nothing changes.
