# B971: `extend`, run as root with umask 027, keeps the election from closing

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The extension took effect. Each signer's counter was then `damaged`, and signed no close.
- **Cause:** Every new file and folder had its maker's owner and umask, so the node's user could not list `election/extensions`. The hold, notices, key files and a restored folder were written in the same way.
- **Fix:** One class, `Ownership`, makes them all. A public file or folder can be read by whoever may enter the folder that holds it. Each gets the owner and group of the file that it replaces, or else, [unless it is secret](B1305.md), of its folder.
  A user who cannot give a private file back to its owner is refused before anything changes. In a folder where anyone may write, nothing is given away, since a stranger could have left the file there.
- **Test:** `StrictUmaskTest` failed before. `OwnershipTest` covers the owners, and needs root.
- **Cost:** Up to three `stat` calls for each new file. A strict umask no longer hides public files, but a private folder does.
