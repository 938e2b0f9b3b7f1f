# B1123: A double click at the desk says "Nothing was done"

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The step ran once, the close included, and the page said that nothing was done. A reload after "Give a sign-in" made another password.
- **Cause:** The browser showed the answer to its second post.
- **Fix:** Each page gives its forms a random field. `RepeatedPosts` gives a post that is the same as an earlier one that one's answer, and waits for it if need be. A browser that has left no longer makes its change count as failed.
- **Test:** `DeskDraftTest.aRepeatedSaveGetsTheFirstOnesAnswer`, seen failing, and `RepeatedPostsTest`.
- **Cost:** An answer stays in memory for 15 seconds ([B1363](B1363.md)), and a new password for ten minutes.
