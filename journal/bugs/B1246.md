# B1246: A mirror cannot mend its own manifest

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With the copy's `manifest` cut short, `mirror` failed each time, and gave no advice.
- **Cause:** It knew a copy by its policy only if the manifest was missing.
- **Fix:** It does so too if the manifest cannot be decoded.
- **Test:** `FinishedSiteTest.aMirrorMendsItsManifest`.
- **Cost:** None.
