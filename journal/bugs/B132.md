# B132: An authority that helps a coercer, or a recording, proves her vote

State: open

- **Found by:** a model, in comparing the documents with the promises.
- **How it showed:** `quorate coercion check lie.txt --leak k.bin` catches every forged transcript. So does a record of her packets, with her TLS keys.
- **Cause:** Her lie is a false account of the masks that she got, and holds only against someone who cannot learn the true ones.
- **Fix:** None is possible while each authority hands her a mask for a Shamir share. Her posted shares are fixed. Two sharings of different answers differ by a polynomial of degree 3 that is not zero, so they agree at three authorities at most. Every lie is therefore false about four masks or more, and each of those authorities knows its own. If she does not know which one helps the coercer, he catches her at least four times in seven, and he never doubts the truth. For a recording: she must be able to work out her masks from what she received and her own secrets. Whoever has both does the same, and a coercer's program keeps both. That is why the design needs a channel that he cannot tap.
- **Test:** `CoercionTest.herLieStandsThoughHerSealerHelpsTheCoercer`, expected to fail.
- **Cost:** None.
- **Tried and failed:** On paper: lying only about authorities that she trusts works against three whom she knows, but nothing tells her who they are. Encryption that can be denied needs her side to follow its rules, and a coercer's program does not. Letting her vote again would break promise 3.
