# Adding capacity by a signed notice

## The problem

The definition fixed every address, so an organisation that had guessed its load wrong could do nothing for 48 hours.

## Where a notice lives

| option | verdict |
|---|---|
| An entry in the log | No. A notice is needed most when the board has no quorum because a replica has had to move. Auditors would also have to verify what does not bear on the count. |
| DNS alone | It moves a machine, and every address of a name is now tried. It cannot add a worker, which peers must address by number, or keep a member at the server that holds her session. |
| Polling a route | A page would pay a request, or a connection, at every visit to learn that there is nothing. |
| A header on every answer, once there is a notice | Chosen. Nodes already ask each other something every second, so they need no timer, and an election with no notice sends no byte more. |

## A process keeps its first name

Clients and nodes key their measures, links and lanes by address, in a dozen places. So the address that a process was first given stays its
name, and only `Directory`, a wrapper around the network, knows where it is now. A move then changes no other code. An addition only
lengthens a list, which four places read afresh. A notice must begin with all of its signer's earlier changes, so that all who hold it agree on each process's number.
An added server can be removed, and its number stays unused. A worker cannot: it may hold its replica's only copy of a batch, and lanes are dealt by the count.

Bundles of the settled record are dealt among a replica's workers by their count. If that count grew, every bundle would change hands at the
peak, which is when a worker is added. So only the definition's workers keep bundles.

## Asking was not enough

The header made a caller learn from a server, and never a server from a caller. That seemed enough, since every node calls every other. But a replica
that moved while the others were down was called only at its old address. It called them, saw no header, and did nothing. Now a node posts its notices to
any server whose answer shows another set, at most every 2 s. Clients do not, or a million members would all post the same bytes.

## In the page

A browser has no pin, so a name must not be shared. Otherwise a liar adds an honest authority's address as its own server, and then moves it.
Refusing another's address would let the liar claim a name first that the honest one is about to use. So added processes get made-up names
that hold their owner's number.

The page's content security policy lists the definition's addresses, and cannot be loosened once it is loaded. `connect-src https:` would have
given up that defence for every election. A worker has a policy of its own, so it checks the signature and makes those requests itself.

## What a first test showed

A member at home picks her sealer before anyone has answered her, so she would never have used an added server. She now chooses again if her first
answer lengthens that list. The same test showed that a moved authority whose old address is dead seals nothing for new visitors: they are refused
at once, and go to another. That is left. The cure is to publish the notices with the pages, which needs the organiser.
