# B1332: The checker took a square's text that was pasted short

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** It asked for the key of a disclosure that lacked its end, and no key fitted. The whole one then counted as a second disclosure, and failed an honest device.
- **Cause:** It took any even length from 32 to 176 bytes.
- **Fix:** A link has one length, which follows from her section. Anything else is refused with "Copy all of it", in the page and in `check-device`.
- **Test:** `device-check.test.ts`, "a square's text that is pasted short is refused, and taken when it is whole". `TerminalCheckerTest`.
- **Cost:** None known.
