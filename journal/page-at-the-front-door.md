# The page at the new front door

## The problem

[The new member](new-member.md) was written in Java, where a client names each connection and knows whether it is open. A page can do neither.
It must also tell a person what is happening, and at a peak it no longer knows on arrival whether she has voted.
The twin itself raised no question: it followed all 96 traces at its first run, and the 104 of the next rules too. These did.

## Her earlier vote

| option | verdict |
|---|---|
| No Cast until she is checked | Rejected. In a line she would have to watch the page until she is called, and could miss the deadline by looking away. With the board down, nobody could save a ballot. |
| A plain Cast, and a note at the top | Rejected. On a phone the note is a screen above the button, which then implies that she has not voted. |
| The button says "unless I have voted" until she is checked | Chosen. It is true, since her post finds any earlier ballot. |

The note at the top goes when her open is answered, which is now while she answers the last two questions. So it leaves its space behind.
The first try at that still moved the answers by 16 px, through a margin. When the note grows, the page scrolls by as much. For the same reason a line is first shown at her review.

A server gives the board 250 ms for a look-up. On busy cores an open's look-up missed, and nothing asked again ([B2240](bugs/B2240.md)).

## The hours

An open page used to say hello every 10 to 120 s, as its server asked. It now reads the lights. With no lights, no server says how often it may ask.

| option | verdict |
|---|---|
| Never ask | A ballot would look live after an early close, until she reached its end. |
| Every 10 s | A large election that loses its lights would pay a handshake for each reader that often. |
| By the roll's size | Chosen. A roll of up to 12,000 says 100 hellos a second at most, and a larger one's readers say one in 120 s. |

At first a page that saw *closed* in the lights went to the replicas, and so would a whole backlog have. It now leaves that to her task, which asks a server.

## The second name

A browser keeps connections by name, so posting under `cast.HOST` would give up the connection that sealed her ballot. She uses the name that last answered, and the second one for new connections.
A name that fails is retried at once under the plain one. One that hangs cannot be told from a line, so it is given up at her next try there.

## Real engines

`line.test.ts` puts a TCP proxy before two real servers, and tells engines apart by their offers of ciphers. Cutting the servers off from each other fills their seats, which makes a real line with real lights.

| | Chromium | Firefox | WebKitGTK 2.50 |
|---|---|---|---|
| Connections to her sealer in a visit with a hello | 1 | 1 | 5 |
| The same after a wait at home, with no hello | 1 | 1 | 3 or 4 |
| Connections while she waits at home | 0 | 0 | 0 |
| A handshake that is held for 20 s | is used | is used | is used |

WebKitGTK's count is not the page's doing. Against Node's own servers, over HTTP/1.1 and HTTP/2, it sent GETs on one connection and each of three POSTs on a new one.
On busy cores a receipt was overdue in about half of the visits, and she called the second server too. Safari, phones and company proxies are not tested.

## What got worse

With no lights she allows each silent server 3/5 more of her wait so far. By those rules, three silent sealers in a row take 16.6 s to pass. The page took its ballot away after 15 s of silence, so it would have warned falsely.
It now waits until one more server is silent than a ballot can do without.
