# B1330: The next member's Leave stopped the sending of the last one's ballot

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** One member cast offline, and pressed "Leave, and check later". The next entered her code and left. The page reloaded into the browser's error page, and nothing sent the first ballot.
- **Cause:** Leave, and the question before a tab closes, looked only at the member on the screen.
- **Fix:** Both ask the outbox. While it has any ballot that can still count, Leave and Finish clear the page without a reload. Every page asks before it is closed.
- **Test:** `tabs.test.ts`, "the next member's Leave does not stop the sending of the last one's ballot".
- **Cost:** None known.
