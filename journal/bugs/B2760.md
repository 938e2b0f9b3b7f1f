# B2760: A network that closes during a task leaves its sockets open

State: fixed

- **Found by:** `net`'s leak trap, in two full runs of the suite. The first time we guessed at a connection that came up late, which was wrong.
- **How it shows:** A closed network's sockets and TLS engines stay for the life of the process, and its peers hear nothing. That matters in a standing service, which closes a vote's networks whenever the vote sleeps.
- **Cause:** Netty's loop closes its channels if it finds that it is ending before it runs its tasks. It ends if it finds that after them. With no quiet period, an end that comes between the two skips the closing.
- **Fix:** Each loop ends itself in a task, which also closes its channels.
- **Test:** `EventLoopsTest.aLoopThatIsEndedDuringATaskClosesItsSockets`.
