# B1571: "Stay" at the browser's prompt leaves a spinner

State: fixed

- **Found by:** a model, by reading. It was then shown in Chromium.
- **How it showed:** An earlier member's ballot was still being sent from the device. The next member pressed "Try again", and chose to stay when the browser asked. The page showed "Checking…" for good, with no button.
- **Cause:** The page blanked itself before a reload that she could still refuse. By reading, so did a page that the browser had kept for Back.
- **Fix:** "Try again" only reloads. A page that she has left no longer asks before its reload.
- **Test:** The last two of `next-person.test.ts`. The second sends the browser's events itself.
- **Cost:** None.
