# B1203: A release that is unpacked over another runs a mixture of both

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Nodes were healthy, and `election extend` died with `NoSuchMethodError`.
- **Cause:** The jars' names carry the version, and the launcher takes the whole folder.
- **Fix:** The launcher refuses a folder with two releases' jars.
- **Test:** `MixedReleasesTest`.
- **Cost:** None.
