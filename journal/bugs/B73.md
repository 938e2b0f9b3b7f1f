# B73: Restarted without its counter, a halted authority's server gives masks again

State: fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** After a fork and a restart of the servers alone, a member got a receipt for a ballot that nobody would count.
- **Cause:** A server kept the halt in memory, and took a silent counter for a sound one.
- **Fix:** It writes the file `halted`, starts halted while that exists, and removes it only when the counter says that it is
  ready. A server that never heard of the halt cannot know of it.
- **Test:** `CounterRestartTest.aServerStaysHaltedWithoutItsCounterUntilThatIsReadyAgain`, which failed before. The first
  reproduction can no longer make its fork, since replicas now ask their witnesses, and exits with 2.
- **Cost:** None.
