# B122: Back gives the next person her ballot, if she was last at another of the pages

State: fixed

- **Found by:** a model, as the tester of the fixes to the page
- **How it showed:** She followed her link, pressed Status, reloaded and left. He pressed Back and Vote, and cast with her code.
- **Cause:** The tab's memory, which drops the code, was made only when the voting view was first shown.
- **Fix:** Every page makes it as it starts, and it handles `pagehide` itself.
- **Test:** `next-person.test.ts`, "Back asks for a code though she was last at the status page...", which got her ballot. The first reproduction passes: he is asked for a code.
- **Cost:** none known
