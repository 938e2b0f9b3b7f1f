# B213: With the board off, `extend` forgets an extension that the log has

State: partly fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** An extension by 20 days was logged and counted, and the replicas went off after the first deadline. `extend` then signed a time before the logged one, refused a good one as too far off, and said that the grace had ended.
- **Cause:** It asked only the replicas for the deadline, and took the definition's if none answered.
- **Fix:** It also asks its own counter, at the new `GET /closing/deadline`, and goes by the later of the two. If neither knows of the extension, as when both are down, it still goes by the definition. The best plan for that: servers hold the proof, and could give it at a `GET /extension` that the command asks along with the replicas.
- **Test:** `ExtendingTest.withTheBoardOffItGoesByTheDeadlineThatItsCounterHasCounted`, in which the earlier time was signed before. The tester's script now exits with 0. `withItsCounterOffTooItGoesByTheDeadlineThatOtherAuthoritiesKnow` is expected to fail.
- **Cost:** One more request, sent with the others.
