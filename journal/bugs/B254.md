# B254: The page tells every authority her roll index

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** With no fault, an open ballot asked each authority in turn for the hours, with her index.
- **Cause:** The second opinion of B239 used her own hello.
- **Fix:** It asks with index 0, as a page with no code does.
- **Test:** `hours.test.ts`, "an authority that is only asked for the hours...", failed before. The first reproduction now shows her index at her sealer alone, and 0 at the other. It still exits with 1, since it counts both.
- **Cost:** Those authorities still see her network address.
