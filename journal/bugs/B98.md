# B98: A symbolic link defeats the guard of the public folder

State: fixed

- **Found by:** a model, as the tester of secrecy.
- **How it showed:** With the election under a linked folder, `roll publish --secret roll.secret` wrote the seed into the public folder.
- **Cause:** The guard compared the paths as they were spelled.
- **Fix:** It compares real paths, for the secret and for each folder on the way to it.
- **Test:** `TypedPathsTest.noLinkLeadsASecretIntoThePublicFolder` exited with 0 before. The first reproduction passes.
- **Cost:** None.
