# One device, several tabs and several people

Release 0.2.0's page was tested as one careful member uses it. Tried as people use it, it cast on a double
tap, called a cast ballot "Not cast yet", showed success for answers that were thrown away, and handed the
last member's ballot to the next person at the keyboard. `web/booth/test/device.test.ts` has fourteen such
cases, and all fourteen fail on 0.2.0's page and nodes (a few only for want of the new wording).

## The double tap

The review replaced the questions at once, and Cast appeared under the finger.

| option | verdict |
|---|---|
| A confirmation dialog | One more step for all, and its button has the same fault. |
| Put Cast somewhere else | Where it falls depends on the questions' length and the zoom. |
| Ignore clicks whose `detail` is above 1 | Misses a slow second tap, and depends on how each browser counts taps on a new element. |
| A new view's buttons ignore the pointer for 700 ms, and every ignored tap starts that again | Chosen. It also keeps a double tap on Cast from pressing Finish. The keyboard needs nothing, since the focus moves to the heading. |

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

## A second ballot in an election of version 1

One look-up before posting looked enough, and is not: the post is retried for ever. A laptop that loses its
network while posting, and gets it back after she has voted by phone, would send the second ballot then. So the
guard sits under the retries. No such ballot leaves the device unless the replicas said "none" in the last 2 s, by
the wall clock, since the monotonic one can stand still while a laptop sleeps. Two devices that post within the
same two seconds still leak, and only version 2's pads close that.
