# A review of the line

A model that wrote none of the code read the member (`client/member`, `client/casting`) and the sealer (`authority/line`, `authority/issuing`)
against [the three rules](../docs/spec/casting.md). It read as three lying authorities would, as a coercer, and as a member who wants the gate for herself.
So this is model-reviewed, and no person has audited it. It did not read the page's member. The tests named here are in the authority's `voters` package
unless another place is given. They run the real client against eight real servers, with real cryptography and no sockets.

## Faults

| fault | the sequence | how it is known | what became of it |
|---|---|---|---|
| Liars could stop all casting | An authority refuses each frame that has orders, and answers each probe. A probe's answer ends its silence, so it is never given up, and the order is sent again for ever. Two such liars divide the honest sealers between them, so that `t` never name either. One that keeps a probe back until just after its refusal is never even late. | Five members at five sealers had not all got receipts after 120 s | Fixed. An order gives up on an authority after four refusals, and she fetches elsewhere. `RelayLiesTest`, `RelayTest` |
| A few old tickets could starve everyone | A ticket never ages, and put her first at every open, 10 times a second at each server. | She went first 16 times of 16. The starvation is by reading | Fixed. A ticket orders her 8 times at a server, and then once in 10 s. After that it still shows that she came in time. `LineTest` |
| One sealer could restart her for hours | It names one more server in each greeting. She moves, puts that authority first again, and pays for it from a budget whose gaps grow to 50 s. [The last review](review-of-version-2.md) found this, and the rewrite lost the cure. | 20 hellos of 20, and no open | Fixed in both clients: one move for each authority. `GrowingSealerTest`, in the client |
| Empty notes passed the trial order | The trial judged only the notes that came, so each member had to find the liar out with three fetches. | Never named in 90 s. The simulator found it too | Fixed. `RelayTest` |
| A liar could draw a connection every 300 ms | "Come back" was believed for a post too, at any notice, and a return is outside her budget. | By reading | Fixed. It counts only for an open, and for 4 s at least |
| `quorate secrecy` showed nothing | The ticket moved her keys within the open, so the control opened no note either. The command still passed. | The control opened 0 of 7 | Fixed, and the command now fails with its control. `SecrecyTest`, in the lab |
| One greeter can cost a late member her vote | She checks her only ticket neither for its signature nor for its time. The liar gives her a bad one, she reads until after the deadline, and every honest sealer holds her as late. | By reading | Fixed in both clients. A bad signature is a failed hello. A post-dated ticket sends her to another authority, until `t` have given her one. `TicketTest`, and the page's `relay.test.ts` |
| A second ballot could leave a Java client in version 1 | She looked herself up once, and could then post for minutes. If she voted elsewhere meanwhile, two ballots with the same standby masks went out. Porting the member to the page showed it. | Two ballots left her devices | Fixed. She looks herself up before each post, as the page does. `HomeTest` |
| A ticket from before the opening led every line | A hello is answered at any time, and a ticket never ages. | A week-old ticket passed a member who came at the opening | Fixed. It counts from the opening, and of equal tickets the one held longest goes first. The sealer does this and not the greeter, since the page reads a ticket's time as the server's clock. `LineTest` |
| Fetches could starve commits and responds | `/mask` passes the gate and needs no session, and it shared their lane: 10 requests a second for each credential, with up to seven masks each. | By reading | Fixed. Fetches have a lane of their own, with 36 in a round. `RoundsTest` |

The first and the third are the last review's lesson again: a reason to wait or start again that a liar can invent needs a count. The detector's clock
measures how long a link has been silent without a break, and a liar chooses the breaks. Only a bound on the order itself holds.

The obvious cure for the ticket, to refuse each one that looks post-dated, is wrong twice. A member with a slow clock and a good early ticket would fail every hello
in the real grace period, so only her earliest ticket is judged. One with no early ticket would never reach a line, to be told that she is late or to be served after an extension,
so she believes the `t`-th authority.

## Left as they are

| finding | why it stays |
|---|---|
| A liar that refuses orders and is never late is not named. Each member at that sealer then pays three fetches and a second open | She gets through. The trial order could count refusals, but an honest server refuses too while its clock is short of the opening |
| A flood of fetches can still crowd out honest fetches, and takes up to 36 requests' work in each round | A helper cannot check another sealer's session. Only a member whose sealer has failed her fetches |
| A member whose clock is already past the deadline believes a post-dated ticket | She cannot tell it from a true one. Checking would cost four connections for everyone who comes late |
| A hello is unsigned, so anyone can get any index's ticket. One lying authority can backdate tickets to the opening | A ticket is useless without the credential. It buys a few turns at the front, and a start in the grace period, whose end holds regardless |
| A hello's signature and the check of a look-up's proof run on an event loop | Each costs less than the handshake before it, but one connection can send many. Not measured |
| With the authorities off after an early close, she needs seven hellos before she asks a replica | It took 25 s, which is inside the minute |
| An exception between `Doorway.admit` and `AuthorityLinks.order` would leak those gate slots for good | No input was found that causes one. Malformed keys spoil only her own order: `RelayTest` |

## Each rule of the design

| must hold | finding | test |
|---|---|---|
| She goes without `j` only on its lie or on the word of `t` | Holds. Three liars need one honest witness, who speaks only once its own link has failed | `RelayLiesTest`: a lying sealer, two more liars and 450 ms links leave seven fresh slots |
| With nothing failing, no load puts a slot on standby | Holds for uniform slowness. Uneven speeds are the simulator's subject | `RelayTest`, `BoothTest` |
| Standby slots are fixed before she reads a mask | Holds both ways: she can neither add one nor fill one by a fetch | `SessionTest`, and `CoercionTest` in the lab |
| No ticket covers anything of hers | Holds. The same greeting serves the true and the forged transcript | `LineTest`, `CoercionTest` |
| A peer that answers just inside the limit costs wait, not throughput | Holds by reading: a gate slot is freed at the `t`-th mask | none here |
| Three lying sealers cannot hold her past a few minutes | Failed twice, above. Three that each quote a long wait hold her for 10 + 20 + 40 s, by reading | `HomeTest`: endless beats at each step |
| The close proves itself, and she is told at once | Holds at the gate and for those who await masks | `LineTest`, `BoothTest` |
| "You have not voted" needs replicas' agreement, and nothing waits for it | Holds. A greeter checks a replica's proof before it passes it on | `HomeTest`, `PostingTest` |
| A backlog of a million shrinks, and nobody sleeps while servers are idle | Not reviewed: it takes the simulator | |
| Sessions keep their state at the sealer | Holds under racing copies of each step | `SessionTest` |

Gate slots were followed through every exit. An admitted open frees its slot exactly once: when it is turned back, has enough masks, is left, or is drained by the close.
`LineTest` fills all 96 slots twice with members who leave, and all 128 posts once.

## What a coercer's program can still do

`hash-in-standby` let its masks choose the standby slots, and the sealer now refuses its commit. Two programs try what is left. `seed-in-standby` names its slots in the open,
before it has seen a mask, so the forger knows them too. `hash-in-opens` also opens again until the hash suits it, once in eight. The forger leaves the dropped sessions as they
were, and redraws the last until it suits. So each open that the program spends costs her one draw on average, where the old program cost her 35 for one.

## A wrong guess

The reviewer expected that committing at review with standby slots would leak answers that she then changes, above all in version 1. It does not: a commit holds only
commitments to her shares, and she responds for one set of answers.
