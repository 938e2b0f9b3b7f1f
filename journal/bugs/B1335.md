# B1335: Authorities that had not heard of an extension sent her away

State: fixed

- **Found by:** a model, in adding extensions to the table of what she is told.
- **How it showed:** `vote` printed the later deadline, said that it was too late to begin, and exited. By its code, the page hid her questions likewise.
- **Cause:** The word of t authorities was not weighed against a certified extension that only replicas had shown her.
- **Fix:** That proof outweighs it, until her own clock passes the later deadline. She is asked her questions, and her device keeps trying.
- **Test:** `TerminalTest.aProvenExtensionOutweighsAuthoritiesThatHaveNotHeardOfIt`, and the cases with `extended` in `testdata/told/cases.txt`.
- **Cost:** None known.
