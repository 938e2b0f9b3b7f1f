# B1572: With storage blocked, a scanned square never reaches the checker

State: fixed

- **Found by:** a model, in trying the pages with storage blocked.
- **How it showed:** The link's tab told her to go back to her first tab, where nothing arrived.
- **Cause:** That tab passes the link on through the checker's storage, and ignored a refusal.
- **Fix:** It says that storage is blocked, and shows the text for her to paste.
- **Test:** `device-check.test.ts`, "where storage is blocked".
- **Cost:** None.
