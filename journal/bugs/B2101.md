# B2101: Another link drops answers that are not yet cast

State: fixed

- **Found by:** a model, trying the product as a new user would.
- **How it showed:** She was at her review when another member's link was opened in the tab. Her answers were gone with no word.
- **Cause:** After [B2092](B2092.md) a link asked only once she had pressed Cast, while Leave asked once she had any answer.
- **Fix:** A link, Leave and closing the tab share one condition. A ballot that has been left alone is hidden first, so the next member is not offered it.
- **Test:** `leaving.test.ts`, "another link at" and "a link asks nothing". `device.test.ts` had expected the silent drop, and now answers the question.
- **Cost:** One more press on a shared device. With two registrars, one of her own two links asks too, and she can go back.
