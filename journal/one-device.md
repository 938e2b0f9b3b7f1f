# One device, several tabs and several people

Release 0.2.0's page was tested as one careful member uses it. Tried as people use it, it cast on a double
tap, called a cast ballot "Not cast yet", showed success for answers that were thrown away, and handed the
last member's ballot to the next person at the keyboard. `web/page/test/device.test.ts` has fourteen such
cases, and all fourteen fail on 0.2.0's page and nodes (a few only for want of the new wording).

## The double tap

The review replaced the questions at once, and Cast appeared under the finger.

| option | verdict |
|---|---|
| A confirmation dialog | One more step for all, and its button has the same fault. |
| Put Cast somewhere else | Where it falls depends on the questions' length and the zoom. |
| Ignore clicks whose `detail` is above 1 | Misses a slow second tap, and depends on how each browser counts taps on a new element. |
| A new view's buttons, answers and links ignore the pointer for 700 ms, and every ignored tap starts that again | Chosen. It also keeps a double tap on Cast from pressing Finish. At first it covered buttons only, and a double tap on Continue marked an answer. The keyboard needs nothing, since the focus moves to the heading. |

## Keeping her answers

| option | verdict |
|---|---|
| Store them in the tab's session storage | Survives a reload, but browsers write that storage to disk for restoring tabs. Her vote would outlast her visit. |
| Store them encrypted | The key must be stored beside them. |
| Keep them in memory, and stop needing reloads | Chosen. The three pages are one document, and the review is an entry in the history. A reload still clears them. The browser asks first, and since iOS never asks, the page also says so afterwards. |

## The next person

The code stays in the tab so that a reload does not send her back to her mail. That was the hole. It is now
taken up again only by a reload or by Back, never by opening the address anew, and only for 15 minutes after
her last touch. After that the ballot is hidden. Her own code brings the answers back, and any other code
reloads the page. Each ballot shows its code's last five letters, which are check letters, and has a way to leave.

A person who sits down within those minutes at an open ballot can still cast it, as with paper. The link also
stays in the browser's history, which a page cannot clear.

## Saying only what it knows

The device now stores the receipt beside the ballot. The tab remembers two bits: whether she chose answers
here, and whether the stored ballot is the one made from them. Success is shown for a receipt only if no
answers of this tab were discarded. Between the first post and the receipt the page says that it does not know.

## The old page lives on during a reload

Leaving was a reload, and we took a reload for instant. On a slow link the old page runs on for seconds, so "Leave without
voting" let the ballot be finished and posted. The same guess let the last member's receipt draw itself over the next one's
mistyped link. Now every wait in `Casting` passes one gate, which never opens once she has left, and the button goes in the
same turn as the ballot is handed to storage. Any link that is not hers takes her out of the tab's storage at once.

## Who posts a saved ballot

Only a tab that remembered its member did. A closed tab, or a reload while offline, lost that memory, and the ballot lay on the
disk while the page had called it safe.

| option | verdict |
|---|---|
| Remember the member for longer | The next person at the keyboard is shown her receipt. |
| A service worker that posts in the background | Safari has no background sync, and a cached script would outlive a corrected site. |
| Every page posts whatever is saved and has no verdict | Chosen. She pressed Cast before it was saved, and the same bytes are harmless twice. The page says that "a ballot" is being sent, and not whose. |

The page now says that the ballot is sent only while it is open. A refusal that nobody signs no longer deletes the ballot,
since a proxy could use that to draw one ballot after another from a device.

## A ballot left open

The client speaks only when she does, so after the close an open ballot looked live. Her own clock cannot close it, because it
may be wrong by a day. It only adds a warning, and makes the page ask sooner. The page asks one sealer every two minutes while
it is visible, and the replicas only if that one proves a change. In a line it does not ask, since the server that holds her would tell her. The idle lock ends the asking after 15 minutes. A member who waits for a receipt
asks only the site's copy of the record until the deadline, so that a stalled board gets no more load from this.

With the nodes off, the page says that it cannot tell whether her ballot arrived. Finding it in the copy would mean reading every
leaf hash, 134 MB for Kestrel.

## A second ballot in an election of version 1

One look-up before posting looked enough, and is not: the post is retried for ever. A laptop that loses its
network while posting, and gets it back after she has voted by phone, would send the second ballot then. So the
guard sits under the retries. No such ballot leaves the device unless the replicas said "none" in the last 2 s, by
the wall clock, since the monotonic one can stand still while a laptop sleeps. Two devices that post within the
same two seconds still leak, and only version 2's pads close that.
