# B1601: One clerk's unsaved form is shown to whoever signs in next

State: fixed

- **Found by:** a model, by reading the fix of [B1126](B1126.md).
- **How it showed:** Her sign-in ended, and she pressed Save. The next person to sign in at that browser got her filled form, and could send it as her own. The address of a search gave its words to any clerk too.
- **Cause:** Kept typing had a key, and no owner.
- **Fix:** Each form names the person to whom it was shown, and only she gets it back, also after someone else has signed in and out.
- **Test:** `DeskDraftTest.theNextPersonAtHerBrowserDoesNotGetHerTyping`, seen failing.
- **Cost:** None.
