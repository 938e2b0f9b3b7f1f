# B2401: The default standing rule agrees to nothing

State: fixed

- **Found by:** a model, following [the guide](../../docs/standing-service.md#standing-rules) with four organisations.
- **How it showed:** `host allow --partners` said "You agree in advance if the threshold is 3 or more". That threshold needs seven replicas, so no vote among the four could meet the rule, and each would have waited for every operator.
- **Cause:** The default threshold is a majority of those who offer to be authorities, and a threshold of t needs 3(t − 1) + 1 replicas. If all offer both roles, as they do by default, that is always more than there are. Every test of the command gave `--least-threshold`.
- **Fix:** `allow` refuses a rule that no vote could meet, and names the highest threshold that fits. It does not lower the threshold itself, since that decides how few can read ballots.
- **Test:** `HostRuleTest`.
