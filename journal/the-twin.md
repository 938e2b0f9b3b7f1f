# One member, written twice

## The problem

The page is what members run, and the drills and the simulator run Java's member. In 0.3.0 the two shared only a specification and one test of a visit on which nothing
failed. Their time-outs, hedges and pauses were separate tables, so a drill under faults said little about the page.

## Options

| option | verdict |
|---|---|
| Compile Java's member for the browser | Not tried. It would add a compiler to the build and a runtime to a script whose size decides when the questions show. |
| Port it, and compare requests on a real cluster | Kept for one healthy visit, since it checks sizes and paths. It takes seconds a case, and cannot time a fault. |
| Port it, and replay Java's traces | Chosen. The decisions have no clock, I/O or cryptography, so 64 visits replay in a third of a second. |

A trace (`testdata/traces/README.md`) holds each event and all that she does after it, her alarms and random draws too. The test is therefore exact, and the page must draw
in Java's order. It starts each errand from the JSON that the tab would have stored, so a reload is tested as well.

On their first run the traces failed, rightly: Java's rule for asking a replica had changed during the port. To see what they miss, we deleted each of 143 statements of
the page's member in turn. The traces caught 135. Of the rest, one is the page's own, and the others are resets or the rarest turns of a probe. Changed conditions were not tried.

## Where the page differs

| | why |
|---|---|
| It starts with the authority that told the hours | A member who types her code is connected to that one already. |
| In version 1 it looks her up before every post of a ballot with a standby slot | A laptop may come back online long after her phone has voted. |
| A look-up that the page starts has a time limit, and comes out of her purse | The page must be able to say that the board is silent. It follows a reload, a click or the close. |
| Before the review, "early" and "closed" need her clock and the ticket's to agree | Her clock may be wrong, and one sealer may lie. Neither alone hides her ballot. From the review on, her open goes ahead whatever she is shown. |
| Every two minutes it asks a second authority for the hours | Her sealer may be cut off from the board. A drill's voter has nothing to draw, and learns of the close when she casts. |
| It says nothing of a quote under 2 s | The notice would be gone before she had read it. |

## Beats in a browser

The page's thread reads the body as a stream and passes each beat to the worker. A beat that arrives after the answer is dropped, or it would restart the wait for an answer that has come.

Chromium's DevTools reported 24 of 45 such reads as aborted, though the page had each whole answer. So tests wait for a response, and never for a request to finish.

Behind a proxy that gathers the body she hears no beats. She takes the silence for failure, probes, and after 8 s opens again. Her ticket puts each new open in the same place,
so she gets through, but sees no quote and spends her budget. `line.test.ts` has such a proxy.

That test needs a real shut gate. Holding requests in the browser would show only that the page draws what it is told. So it pauses one of two authorities, and fills the other
with 96 sessions that get no masks. Each of those that gives up lets one more in, which gives a moving line and a real quote.
