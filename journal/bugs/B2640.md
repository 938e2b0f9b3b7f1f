# B2640: `status` and the desk say that all is well, one failure from a stop or with no browser let in

State: fixed

- **Found by:** a model, trying release 0.6.0 as a new user.
- **How it shows:** With three of seven authorities stopped, `status` exited with 0, and the desk listed nodes with no warning. Nodes started by the invitations page's command had no certificate, so no browser reached them, and both said the same. An authority behind an HTTPS proxy answered `/health` with `ok`, while all the others found it silent.
- **Cause:** Every check asked only whether a command could vote now. Commands go by pinned keys, and a server judged only whom it heard.
- **Fix:** [One outlook](../control-room.md) has the margin, and the result of a browser's handshake. `status` exits with 3, and alerts fire. A server warns once a threshold of lights have named it silent for 10 s. The page's command has the certificate's options.
- **Not chosen:** A 503 for that server. A load balancer that goes by `/health` would then keep its peers from it for good.
- **Test:** `OutlookTest`, `OthersViewTest`, and `DeploymentTest` for nodes with no certificate.
