# B1723: Firefox refuses a node's own certificate once it has seen another's

State: fixed

- **Found by:** a model, as a tester of the voting page.
- **How it showed:** Four nodes ran without `--certificate`, and Firefox was told to accept any certificate. It opened the first node's `/health`, and gave `nssFailure2` for the other three.
- **Cause:** Every node's certificate had the issuer "Quorate node" and the serial 1. Firefox refuses a second certificate with the same pair.
- **Fix:** The name ends in the first half of the key's pin. A key file with the old name is left as it is, and the node shows a certificate that it signs from that key. The signature follows RFC 6979, so every process and every start shows the same bytes: a random one would collide with itself. Pins are of the key, and do not change.
- **Test:** `TlsIdentityTest`, which has two keys of release 7191dd6e.
- **Cost:** One signature whenever an old key file is read. A browser's exception for an old certificate must be given again.
