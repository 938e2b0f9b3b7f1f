# B2642: A status page waits for its slowest node, and shows the first deadline meanwhile

State: fixed

- **Found by:** a model, trying the page as a new user.
- **How it shows:** With one node silent, the site's status page said "Asking the servers…" for 5.5 s, above a deadline that had been extended. The desk's overview waited 8 s or more in the same way.
- **Cause:** Each drew only once every request had ended.
- **Fix:** The status page gives no hours until a quorum has answered, and draws each answer as it comes. After a second it goes by the nodes that have answered, if they show that members can vote. The desk goes by [recent answers](../control-room.md#never-waiting-for-a-node).
- **Test:** `nodes.test.ts` and `RecentAnswersTest`.
