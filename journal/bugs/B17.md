# B17: Back shows the next person her answers and a live Cast

State: fixed

- **Found by:** a model, as the trial in a browser
- **How it showed:** She left the review for another address. Back showed her answers, and without the back/forward cache a blank ballot under her code.
- **Cause:** Nothing handled `pagehide`, and a load by Back counted as a reload.
- **Fix:** A page that goes into the cache is blanked first, and reloads if it is shown again. Any load but a reload drops the code, and marks the tab so that a later reload asks for one too.
- **Test:** `next-person.test.ts`, the two tests of Back. The first runs Chromium with the cache on, and found her review in the restored page. They are the first reproduction's steps.
- **Cost:** none known
