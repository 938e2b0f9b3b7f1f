# Hidden parts from a seed

Model-reviewed, on paper. [Another form](cheaper-sealing.md#hidden-seeds) was built later, since this one overlooks helpers.

## The problem

Authority `j` and the sealer must both know `mu_j` and `sigma_j`, and the member must not. Today they come from `d_j E`, which the sealer computes as `k D_j`.
That is seven products of a variable base at the authorities, and seven of a fixed base at the sealer. [A profile](resting-loops.md) gave 315 µs to the masks' fourteen products, half of which are these.
So the saving is about 0.2 ms a ballot, or 3% of the servers' CPU. It is less in large batches, where [a product takes 7 to 14 µs](scalar-against-vector.md).

The sealer already talks to each authority over pinned TLS, so it could just tell it a secret. The question is whether blame and deniability survive.

## The best form

In place of `k`, the sealer draws 32 bytes `root` for each session, apart from its other choices.

    s_j           = the first 32 bytes of Hash("hidden-seed", id || root || u8(j))
    h_j           = the first 32 bytes of Hash("hidden-seed-hash", id || s_j)
    mu_j, sigma_j = Expand(Hash("hidden", id || session || u8(j) || serial || s_j), L + 1)

1. The open reply also has `h_1, .., h_n`. That is 224 bytes.
2. The frame for authority `j` has `s_j`, and no other seed.
3. Authority `j` hashes the seed that it got, and puts that `h_j` in the hash that gives its note's wrapping key. She uses the `h_j` of the open reply.
4. If the residue is wrong, the sealer reveals `root`. She checks all `n` hashes, and then each slot as today.

`E` stays a random point that names the session, so the log, the verifiers and the tally do not change. This needs no version 4.

Step 3 is what makes it work. A note opens only if the authority and the member hold one `h_j`, so a sealer that tells them different things has only spoiled a note, which it could always do.

## Forms that fail

| form | why |
|---|---|
| No commitment: reveal the seed at a mismatch | She cannot tell a sealer that sent another seed from an authority that ignored it. The sealer frames honest authorities |
| Commit in the open reply, and leave the note as it is | The same. The authority never saw the commitment |
| The note states `h_j`, and the open reply does not | A revealed seed that differs from the note's blames either party. She learns that only after a wasted commit |
| The slot's signature covers `h_j` | It changes the log, and gains nothing, since she shows her proofs to nobody |
| One seed for all authorities | Any accomplice that keeps records has every hidden part, and catches her always |
| A standing key for each pair, such as `d_sealer D_j` | The sealer's key file gives every hidden part, at any later time. That brings back [B132](bugs/B132.md) |
| `root` from the sealer's seed | The same |
| `root` from the seed of the session's blinding | That seed is kept until the response, and `k` is dropped at the commit so that a seal and a reveal never both come out |

## Blame

| who lies | today | with a seed |
|---|---|---|
| The authority gives a wrong mask | `k` shows it | Its note opened, so it had a seed with that hash, and `root` shows it |
| The sealer cries mismatch, or reveals another secret | It alone is blamed | The same, unless it finds a collision |
| The sealer gives the authority another `E`, or another seed | The note does not open, and nobody is blamed | The same |
| Two authorities' errors cancel | `kappa` stops it | The same |
| An authority orders masks in another's session | It gets masks that no ballot holds | It also knows their hidden parts, which are as useless |

## Deniability

Her lie implies another `mu_j` for some fresh slot whose authority does not help the coercer. He must not be able to test that.

| the coercer has | today | with a seed |
|---|---|---|
| The true open reply and notes | He must compute `k D_j` | He must invert `h_j` |
| Three key files | Three hidden parts, from `d_j` | The same three, as `M_j` less her `m_j` |
| The sealer's key file, later | Nothing more | Nothing more |
| Three accomplices that keep records, and not her sealer | Their own three | The same |
| A sealer that keeps records | He catches her | The same |
| The plain frames that a fourth authority got, beside three key files | Nothing more | **He catches her**, and with her notes he reads the ballot |

Only the last row differs. Frames hold no secret today, and would then. They pass between processes with mutual TLS 1.3, so no proxy sees them, and a key file does not open a recording.
To read them he must be inside that authority's process, or stand in for it with its key file. Either gives him its seed, so it is a fourth key file already.
What remains is an accident, such as a debugging capture with its TLS secrets.

## Verdict

**Blame is as good. Deniability is as good, given that nobody reads the links between authorities.** So the change passes, in this form and no simpler one.

It was not built, since 3% does not pay for it while larger costs remain. It touches the frame, the wrapping, both clients and the coercer's checker, and versions 1 and 2 would keep the old way beside it.
Whoever builds it should also:

- say in the threat model that frames are secret, and keep seeds out of logs and `toString`;
- test that a sealer which sends another seed gets nobody blamed, and that racing requests yield `root` or a seal;
- give `quorate coercion` a fourth authority's frames, as a control that must catch her.
