# Mail that is never sent twice

## The problem

Codes left Quorate as a CSV file for some other mailer, which the registrar had to find, and which might track links or stop half way. A
mailing of 4.2M takes hours, so it will be interrupted.

## What cannot be had

SMTP takes a message at its final dot, and says so afterwards. If the answer is lost, nobody knows. So there is no exactly-once, only a choice.

| option | after a crash |
|---|---|
| Note a message once it is accepted | Sends some twice, and cannot say which |
| Note it before starting | Every broken connection leaves a doubt, even one that broke at the greeting |
| Note it, synced, just before the dot | Chosen. In doubt only between the dot and the answer, one message a connection. Those are listed by member, and sent again only if asked |

Angus Mail's transport has a protected method for the dot, which is the hook. A message's key covers the election, address and code, and not its row. So a sorted list sends
nothing again, and a corrected address does get its mail.

The key first held the member's id too. A spreadsheet that saved `0001` as `1` then had all 118 members of a trial mailed again. The code names the member already, so the id is gone from the key.
A reminder has no code, and uses the id without its zeros, case and punctuation. For a log of version 1 we try the id with each number of zeros up to 15 digits.

The key was also the Message-ID, so that a mailbox would show a repeat only once. That hid the one repeat that anyone wants, for a member who has lost her mail. Every message now has a random id.

Doubt must be rare to be useful. A server that answered the dot with 421 and hung up put 12 of 118 messages in doubt, because the library sends RSET after a complaint and reports only that this failed.
We now keep the first complaint as it is read. A message is in doubt only if its dot was written and no answer came.

We stopped a run of 8,000 messages five times, four with SIGKILL, against aiosmtpd. 7,999 arrived, none twice, and the other was listed as unknown.

## Servers that say no

A reply does not say reliably whom it is about. Relays refuse everything with `554 5.7.1`, with `550 5.1.1` or with no detail at all, and they limit the rate with 421, 450, 451 or 454.
So the rules count replies and read as little of them as they can. These are 118 messages to a scripted server on loopback:

| the server | four attempts a message, each with its own pauses | now |
|---|---|---|
| refuses everything | all 118 tried, and the addresses blamed | stops after 20, and blames the server |
| takes 50 in any 15 s | 102 arrived | 118, in 132 attempts |
| allows one connection | 57 arrived, and the run stopped | 118 |
| answers a tenth with 421 and a reset | 106 arrived | 118 |

- **A deferral pauses every connection,** for twice as long each time until a message is taken, and the message goes to the back. The run gives up by the clock and not by attempts, since a limit on the rate spends any number of attempts.
  We thought of learning the server's rate, by slowing at each deferral and speeding up at each success. On paper that slows without end at a server that defers a fixed share for other reasons. A pause that one success resets cannot.
- **A connection that is turned away rests,** unless it is the last. One is tried again after every 200 messages, or a short outage would leave a day's mailing on one connection.
- **Twenty new failures in a row stop the run.** The first version stopped after 50 refusals, but a second run met all of the first one's bad addresses in a row and never got past them. The next version did not count refusals, and so tried a
  dead relay to the end. Now the log notes failures, and a later run tries those last and does not count them.

The cost: an address that is deferred for ever, with no status code that names the mailbox, holds the end of a run for `--wait`.

## A message must be true when it leaves

The deadline was read once, and a mailing at the default rate takes a day for 864,000 members. Now the board is asked every 5 s for the deadline and the close, and every 30 s for the credentials that are revoked or used.
The registrar's file also knows the revoked codes, with no board. But the machine that sends mail would then need the spare codes, and it would not know who has voted.

## Speed

100,000 messages to Postfix's `smtp-sink` took 28 s on four connections, 3 s of it for the checks before sending (`scripts/measure-mail`, on a busy machine). Real servers allow
far less, so the default is 10 a second and we did not tune further. 100,000 letters took 19 s.

The rules above cost a little. In one pair of runs on a machine with twice as much work as cores, 99,998 messages took 34 s before them and 40 s with them. Both include 5 s of waiting for a board that was off.

## What went wrong

Every test passed while the client ignored the server's host and connected to `localhost`, because the test server was there too. A transport that is
constructed directly does not read the session's host. It showed only on trying TLS against a server at 127.0.0.2, which is now a test.
