# Voting in a browser

The page must run the voter's whole side, finish within 2 s of the review, and never make a second
ballot, on a device whose tab can be reloaded, duplicated or cut off at any moment.

This is the first design. [A slow phone](page-on-a-phone.md), [one device and many people](one-device.md), [the page's twin](the-twin.md) and
[a site that outlives its nodes](site-after-the-close.md) say what changed since.

## Arithmetic

`@noble/curves` has no constant-time multi-scalar multiplication, so each secret term is a
multiplication of its own. Two things keep that cheap.

- **Little waits for the answers.** While she reads, the page computes Z~, and all of Y~ and of both possible
  parts of X~ that needs no sealer. At the review it opens, takes the masks and commits. After Cast it only verifies.
- **One product serves twice.** A "yes" adds `K - aU - 2B` to X~ and a "no" adds `aU`. The question's
  term of Y~, `aK - a²U - 2aB`, is `a` times the first. That was 2 multiplications a question, not 4. The sealer's `B`
  now comes at the review, so `2aB` is a third, and the only one that she waits for.

From the click to the verified receipt, with 18 questions, in headless Chromium on loopback, on a
32-core machine that was oversubscribed by other work (two runs of `npm test`):

| case | ms |
|---|---|
| healthy | 103 to 178 (6 ballots) |
| CPU slowed 4 times | 302 to 434 (6 ballots) |
| 3 authorities and a replica killed | 110, 147 |
| 3 authorities and a replica paused | 1,044, 1,865 |

The paused case is the remainder of the waits for stalled nodes, because a test answers faster than a
person. With this margin, fixed-base tables, a Web Worker and WebAssembly were not built. No real
phone was measured.

JavaScript's big integers are not constant-time. The page uses the library's fixed-sequence
multiplication and never multiplies by an answer, but it picks one of two points by the answer. It
does not claim to resist a timing observer on the same device.

## Never a second ballot

The finished ballot goes into IndexedDB before it is posted, in one synced transaction, and the first one
saved stands. It stays after the receipt. Deleting it then looks tidier, but a second tab that was
still at its review would find nothing and post a different ballot, which the protocol forbids even
though the board refuses it. The ballot is public by then, so keeping it reveals only that this device
cast it.

It was first kept in local storage under a Web Lock. We assumed that `setItem` had saved it, and tested
only reloads. The independent check killed Chromium 0.3 s and 4.4 s after the post, and both times she
was asked again and posted a second ballot: Chromium writes local storage seconds later. The second
time, the page had already told her that her ballot was safe.

Answers and booth messages are never stored, so a reload before the ballot exists asks the questions
again. Saving the answers would be kinder, and would leave her vote on the disk. The code is kept in
the tab's session storage until the ballot is saved, because the link's fragment is removed from the
address bar at once.

## Reaching the nodes

| option | why not, or why |
|---|---|
| Relay through the organiser's host | The relay sees all masks and the ballot, and so reads every vote. Used only by the loopback demo. |
| Have members trust the nodes' self-signed certificates | Teaches them to click through warnings, a dozen times or more. |
| Each node shows browsers a public certificate | Chosen. The cost is that a browser trusts the web's certificate authorities where the Java client pins keys. |

Requests carry no content type, so none needs a CORS preflight. The content security policy lists the
manifest's nodes and requires Trusted Types, with no policy defined, so assigning any string to
`innerHTML` throws. Only the election id and the nodes' addresses are written into HTML.

## What the status page believes

Recounting millions of ballots is out of a browser's reach. Turnout is the size of a certified head.
A result is shown once t authorities publish the same one, so at least one of them is honest. The cost
is that the page shows no result while fewer than t are up, even if the log already holds one.

## Getting the script into the release

Running npm from Maven would make Node.js a requirement of every build. The 87 KB bundle (33 KB
gzipped) is committed, and a test rebuilds it and compares the bytes. There is no framework: the views
are a few hundred lines over one function that makes elements and text nodes.

## Found by looking

The screenshot at phone width showed that a one-line field hid almost half of a mistyped code, just
when she must compare it with her letter. The field is now two lines. The axe scan had passed.
