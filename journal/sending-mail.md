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

Angus Mail's transport has a protected method for the dot, which is the hook. A message's key covers the election, member, address and code, and not its row. So a sorted list sends
nothing again, and a corrected address does get its mail.

We stopped a run of 8,000 messages five times, four with SIGKILL, against aiosmtpd. 7,999 arrived, none twice, and the other was listed as unknown.

## Speed

100,000 messages to Postfix's `smtp-sink` took 28 s on four connections, 3 s of it for the checks before sending (`scripts/measure-mail`, on a busy machine). Real servers allow
far less, so the default is 10 a second and we did not tune further. 100,000 letters took 19 s.

## What went wrong

Every test passed while the client ignored the server's host and connected to `localhost`, because the test server was there too. A transport that is
constructed directly does not read the session's host. It showed only on trying TLS against a server at 127.0.0.2, which is now a test.

A first version stopped after 50 refusals in a row. But a second run meets all of the first one's bad addresses in a row, and would never get past them. Only deferrals and lost answers count now.
