# B19: Real nodes give TLS session tickets

State: fixed

- **Found by:** a model, as the review of the network layer.
- **How it showed:** `authority run` and `replica run` gave two tickets good for two days, and resumed with them, so a server could link a member's visits. A drill's nodes gave none.
- **Cause:** the commands first ask whether native TLS is there. That loaded Netty's TLS classes, which read the property that turns tickets off before `Tls` had set it.
- **Fix:** only `Tls` touches those classes, and `NativeCode` asks it.
- **Test:** `NodeProcessTest.aNodeThatTheLauncherStartedGivesNoSessionTicket`, which failed with "it resumed by a ticket". The first reproduction passes.
- **Cost:** not measured. A returning member makes a full handshake, as the drills always did.
