# B2420: Authorities that greet her and ignore her post keep her from the replicas

State: fixed

- **Found by:** `RelayLiesTest.aSealerThatSitsOnHerBallotIsPassedBy`, which ran out of time in the whole suite.
- **How it shows:** Every authority answers her hello, and says nothing to her post. She goes round them, and never asks a replica.
- **Cause:** She counted only the silent posts that were still open. In her search each greeting ended the last post, so she never had four.
- **Fix:** She remembers who greeted her and got her post, in Java and in the page.
- **Test:** `PostTaskTest.authoritiesThatGreetHerAndIgnoreHerPostDoNotKeepHerFromTheReplicas`.
