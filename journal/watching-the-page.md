# Watching the hosted page

## The problem

The host of the voting page can read and change every vote that is cast with it, and nothing in the record shows that. An auditor could only download
the files and compare them herself, and a plain download is not what a browser gets.

## Choices

| for | option | verdict |
|---|---|---|
| What is right | A list of hashes from the organiser | It moves the trust to her, and she usually is the host. |
| | Build the site again from the release and the manifest | Chosen. The same class writes the site, so the two cannot drift. The auditor needs the same release and the organiser's texts. |
| Texts | Check only the code | Swapping the words for Yes and No changes votes with no code. Every file counts. |
| Fetching | A real browser | Harder to tell from a member, but the release would have to ship one. |
| | The JDK's client with a browser's headers | Chosen. It cannot hide its TLS handshake, and the manual says so. |
| Addresses | `page.js` | The page loads `page.js?EDITION`, which a cache or a host can answer differently. It asks for that, for `/` as well as `index.html`, and from wherever a redirect ends. |
| An error status | Treat it as an outage | A browser runs the scripts of a 404 page too. For a page it counts as a difference, so a host's own error page raises the alarm. For a script it is an outage. |
| When | In the loop that compares heads | A slow host could then hold up the watch for forks. It has its own thread, and rests for a random time. |

The check is off unless `--page` is given, since a site from another release or with translations would otherwise fail a monitor that used to pass.
