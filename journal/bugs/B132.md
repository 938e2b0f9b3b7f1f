# B132: An authority that helps a coercer, or a recording, proves her vote

State: partly fixed

- **Found by:** a model, in comparing the documents with the promises.
- **How it showed:** `quorate coercion check lie.txt --leak k.bin` catches every forged transcript. So does a record of her packets, with her TLS keys.
- **Cause:** Her lie is a false account of the masks that she got, and holds only against someone who cannot learn the true ones.
- **Fix:** None is possible in version 2, where each authority hands her a whole mask for a Shamir share. Her posted shares are fixed. Two sharings of different answers differ by a polynomial of degree 3 that is not zero, so they agree at three authorities at most. Every lie is therefore false about four masks or more, and each of those authorities knows its own. If she does not know which one helps the coercer, he catches her at least four times in seven, and he never doubts the truth. For a recording: she must be able to work out her masks from what she received and her own secrets. Whoever has both does the same, and a coercer's program keeps both. That is why the design needs a channel that he cannot tap.
- **In [version 3](../ballot-version-3.md):** That argument assumed that she learns her whole masks. Now her sealer adds a hidden part of each, so she shows the true notes, and lies only about her talk with the sealer. Any three key files fit that lie.
- **Still open:** A sealer that records her session, an authority that talks with the coercer's program through orders and notes, and a recording with her keys. Four authorities read the ballot.
- **Why no protocol closes it:** Every lie is false about some private channel, and the node at its other end can keep a record. [The argument](../an-accomplice-among-the-authorities.md) assumes that she has no secret from him and cannot vote again. It was model-reviewed: version 3 meets its bound only if she picks her own sealer, which a coercer need not allow. A new format would do better there, and was not built.
- **Test:** `KeyFileCoercionTest`, in which `herLieStandsThoughHerSealerRecordsTheSession` is expected to fail. So is `CoercionTest.herLieStandsThoughHerSealerHelpsTheCoercer`, for version 2.
- **Cost:** None.
- **Tried and failed:** On paper: lying only about authorities that she trusts works against three whom she knows, but nothing tells her who they are. Encryption that can be denied needs her side to follow its rules, and a coercer's program does not. Letting her vote again would break promise 3.
