# B505: A code among right-to-left words shows its groups in another order

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** In 100 of 100 Arabic letters and 60 of 100 Hebrew ones, a code within a line was shown with its first group last, and was refused as typed. On the page, a contact's phone number read `960000 1632 44+`.
- **Cause:** Values went into the text bare. The bidirectional algorithm lays out groups of digits from the right unless a left-to-right letter precedes them, and a code begins with the digits of its roll index.
- **Fix:** `Messages.words`, which mails, letters and the preview share, puts a left-to-right mark before each value that has no right-to-left letter, if the message has any. Other messages are unchanged. `<bdi>` would not reach plain-text mail. A closing mark straight after a link could become part of it, so one follows only a value that ends in punctuation, and after a space. The page isolates the code's ending, the contact, hosts and the id.
- **Test:** `MessagesTest.amongRightToLeftWordsEveryValueReadsAsItWasIssued`, and "among right-to-left words, ids and phone numbers keep their order" in `languages.test.ts`. Both failed before. In Chromium, all 300 letters of the reproduction now read as issued.
- **Left:** No mail program was tried. A number that the organiser writes within her own right-to-left sentence is left as she wrote it.
