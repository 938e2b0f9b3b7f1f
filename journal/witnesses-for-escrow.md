# Witnesses for an escrow slot

## The problem

Whoever can compute discrete logarithms reads a ballot's escrow shares. Three liars who keep their seeds then need only one honest slot in escrow, and a sealer could cause two by leaving out notes ([B1271](bugs/B1271.md)).
So each slot needs four witnesses. But [a late authority must hold nobody up](lingering.md), and liars must not be able to stop her.

## How she gets a mask that her sealer lacks

| option | verdict |
|---|---|
| She opens at other sealers until four lack it | Not built. Let one liar shun two honest sealers, and another the other two. No honest sealer then has every mask, and no slot has four witnesses, so she never votes |
| She works out from who accuses whom which slots are safe | Not built. In that run the same words fit other sets of three liars, for which each session is unsafe |
| **Helpers fetch it, as in version 2** | Chosen. Each honest helper brings the mask or is a witness, and there are four. A fetch costs one mask and no session. Both versions now share `Absences` |

The ballot's format is unchanged. A fetch shows a helper keys that her program chose, as any further open already shows them to every authority. So we expect it to give a coercer nothing new. That is a model's argument, and `quorate coercion` plays no fetch in version 3.

## How she seldom needs a helper

Notes named an authority once it was 1 s behind, and a sealer leaves it out at 250 ms. They now name whom their authors have left out in the last second. Notes that were written before a fault still name nobody.

These are runs of the simulated crowd on seven cores, with seeds 1 to 3 where three figures are given. In the first column three sites pause at the peak, 60 ms apart. In the second, three authorities turn 7 s late as members come at 1.5 times capacity.

| | three pause | three late: share of capacity |
|---|---|---|
| Before the fix | p99 of the first 5 s: 830, 831, 846 ms | 0.85, 0.85, 0.84 |
| Members with such notes ask three helpers | 559 fetches | 0.70 |
| The sealer waits for four to agree, and orders again | no fetch; 835, 859, 837 ms | 0.75, 0.78, 0.79 |
| **That, and the new names leave out her own sealer** | no fetch in seed 1 | 0.90, 0.80, 0.89 |

We first blamed the third row on the repeated orders, and tried naming sooner and for longer. That gave 0.79 at best. The cause was that the late three were named to their own members too, who then left servers that worked.

A sealer also keeps back a distrusted note only if four notes name its author. Otherwise she would fetch the same note elsewhere.
