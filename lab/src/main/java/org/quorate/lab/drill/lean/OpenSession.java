package org.quorate.lab.drill.lean;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;
import org.quorate.group.FixedBase;
import org.quorate.group.Half;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.escrow.Contribution;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.EscrowCommit;
import org.quorate.protocol.escrow.EscrowCommitReply;
import org.quorate.protocol.escrow.EscrowProof;
import org.quorate.protocol.escrow.EscrowResponse;
import org.quorate.protocol.escrow.EscrowSealReply;
import org.quorate.protocol.escrow.EscrowSlot;
import org.quorate.protocol.escrow.HiddenMasks;
import org.quorate.protocol.escrow.Lanes;
import org.quorate.protocol.escrow.LinkScalars;
import org.quorate.protocol.escrow.Shares;
import org.quorate.protocol.escrow.SlotRoles;
import org.quorate.protocol.escrow.Veil;
import org.quorate.protocol.escrow.Weights;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.VoterChallenge;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.masking.WrapKey;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * One session of a voter who keeps no secret. Her Diffie-Hellman key and her signatures' nonces are
 * 1, and her proof's nonces are 0. Servers work in constant time, or on values that the sealer has
 * made random, so they gain nothing. Her messages are those of docs/specification.md.
 */
final class OpenSession implements VoterSession.State {
  private static final byte[] BASE = Point.BASE.encode();
  private static final byte[] IDENTITY = Point.IDENTITY.encode();
  private static final byte[] HALF_IDENTITY = Half.encodeAll(List.of(Point.IDENTITY)).getFirst();
  private static final byte[] SIGNED = "FROST-RISTRETTO255-SHA512-v1chal".getBytes(UTF_8);
  private static final VoterChallenge CHALLENGE =
      new VoterChallenge(Scalar.random(), Entropy.bytes(Sizes.HASH));
  private static final Veil VEIL = new Veil(Entropy.bytes(Sizes.HASH));

  /** Where a wrapped note says whether its authority was told its seed. */
  private static final int TOLD_AT = Sizes.SERIAL + OpenKem.CIPHERTEXT_BYTES;

  private record Opened(SessionName name, OpenReply reply) {}

  private record Committed(
      boolean[] bits, List<Slot> slots, byte[] veilHash, Mask offset, Contribution own) {}

  private final Manifest manifest;
  private final MemberKey key;
  private final int sealer;
  private final BallotShape shape;
  private final OpenKem kem = OpenKem.any();
  private final Map<Integer, MaskReply> masks = new TreeMap<>();
  private @Nullable Opened opened;
  private @Nullable Committed committed;
  private @Nullable EscrowCommitReply challenged;

  OpenSession(Manifest manifest, MemberKey key, int sealer) {
    this.manifest = manifest;
    this.key = key;
    this.sealer = sealer;
    shape = manifest.parameters().shape(key.member());
  }

  byte[] open(OpenRequest asked) {
    OpenRequest hers = new OpenRequest(asked.stamp(), withOwnKey(asked.order()), asked.ticket());
    return sign(Label.REQUEST, hers.draft(key, sealer).bytes());
  }

  byte[] takeOpen(byte[] bytes) {
    OpenReply reply = OpenReply.decode(shape, bytes);
    opened = new Opened(new SessionName(key.member(), sealer, reply.session()), reply);
    return reply.session();
  }

  Map<Integer, byte[]> requestMasks(Map<Integer, MaskOrder> orders) {
    Map<Integer, byte[]> requests = new TreeMap<>();
    orders.forEach(
        (j, order) -> {
          byte[] body = new MaskRequest(sealer, withOwnKey(order)).encode();
          requests.put(j, request(CastingRequest.Step.MASK, j, body));
        });
    return requests;
  }

  /** A note that does not open is left out. */
  Map<Integer, byte[]> unwrap(Map<Integer, byte[]> wrapped) {
    Opened session = reached(opened);
    Map<Integer, byte[]> notes = new TreeMap<>();
    wrapped.forEach(
        (j, note) -> {
          try {
            notes.put(j, unwrap(session, j, note));
          } catch (Malformed spoiled) {
            // Her rules ask for it again.
          }
        });
    return notes;
  }

  private byte[] unwrap(Opened session, int j, byte[] note) {
    if (note.length <= TOLD_AT) {
      throw new Malformed("a wrapped note is too short");
    }
    ByteWriter input = session.name.write(Label.WRAP.begin().raw(manifest.id())).u8(j);
    input.raw(Arrays.copyOf(note, Sizes.SERIAL)).raw(BASE).raw(kem.publicKey());
    input.raw(manifest.sessionKey(j).point().encode()).raw(kem.decapsulate(note, Sizes.SERIAL));
    boolean told = note[TOLD_AT] != 0;
    input.flag(told).raw(told ? session.reply.seedHashes().get(j - 1) : new byte[0]);
    SecretKeySpec secret = new SecretKeySpec(Hashes.hash(input), 0, Sizes.HASH, "AES");
    return Primitives.own()
        .open(secret, new byte[Primitives.NONCE_BYTES], note, TOLD_AT + 1, 0, note.length);
  }

  void takeMasks(Map<Integer, byte[]> replies) {
    if (committed == null) {
      replies.forEach((j, reply) -> masks.putIfAbsent(j, MaskReply.decode(shape, reply)));
    }
  }

  byte[] commit(boolean[] answers) {
    Opened session = reached(opened);
    Parameters parameters = manifest.parameters();
    if (committed != null || parameters.authorities() - masks.size() > parameters.maxAbsent()) {
      throw new Malformed("the session is not at this step");
    }
    List<Slot> slots = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      MaskReply mask = masks.get(j);
      slots.add(mask == null ? new EscrowSlot() : mask.slot());
    }
    SlotRoles roles = SlotRoles.of(parameters, slots);
    boolean[] bits = shape.layout().allBits(answers);
    Mask offset = VEIL.offset(manifest, session.name);
    Contribution own =
        Contribution.of(
            roles,
            Sharing.plus(shape.pack(Sharing.bits(bits)), offset.values()),
            this::mask,
            Collections.nCopies(roles.hasEscrow() ? shape.lanes() : 0, Scalar.ZERO));
    byte[] veilHash = VEIL.hash(manifest, session.name);
    committed = new Committed(bits, slots, veilHash, offset, own);
    byte[] challengeHash = CHALLENGE.hash(manifest, session.name);
    List<Point> points = commitPoints(session, bits, own, challengeHash);
    byte[][] encoded = Point.encodeAll(points.subList(0, 2));
    List<byte[]> ciphertexts =
        new ArrayList<>(Collections.nCopies(own.ephemeral().size(), HALF_IDENTITY));
    if (roles.hasEscrow()) {
      ciphertexts.addAll(Half.encodeAll(points.subList(2, points.size())));
    }
    var commit =
        new EscrowCommit(
            slots,
            veilHash,
            new Shares(own.written(), ciphertexts),
            encoded[1],
            List.of(encoded[0], IDENTITY, IDENTITY),
            challengeHash);
    return request(CastingRequest.Step.COMMIT, sealer, commit.encode());
  }

  /** X~, Residue and an eighth of each Enc~. Y~, Z~ and each Eph~ are the identity. */
  private List<Point> commitPoints(
      Opened session, boolean[] bits, Contribution own, byte[] challengeHash) {
    List<byte[]> encoded = new ArrayList<>();
    masks.values().forEach(mask -> encoded.add(mask.commitment()));
    Generators bases = shape.generators();
    List<Point> marked = new ArrayList<>();
    for (int q = 0; q < bits.length; q++) {
      if (bits[q]) {
        marked.add(bases.k.get(q).point());
        encoded.add(session.reply.blinders().get(q));
      }
    }
    List<Point> points = Arrays.stream(Point.decodeAll(encoded)).map(OpenSession::reached).toList();
    Point blinders = Point.sum(points.subList(masks.size(), points.size()));

    List<Integer> fresh = own.roles().fresh();
    List<Scalar> kappa = HiddenMasks.kappa(manifest, session.name, challengeHash);
    Mask minus = Lanes.fold(fresh, kappa, this::mask).times(Scalar.ONE.negate());
    Sums sums = new Sums();
    // Beside the commitments, a base costs less without its tables.
    Sums.Sum residue = sums.next().add(minus.blinding(), bases.h.point());
    for (int lane = 0; lane < shape.lanes(); lane++) {
      residue.add(minus.values().get(lane), bases.g.get(lane).point());
    }
    for (int i = 0; i < fresh.size(); i++) {
      residue.add(kappa.get(fresh.get(i) - 1), points.get(i));
    }
    for (List<Scalar> slot : own.escrowed()) {
      slot.forEach(share -> sums.next().add(share.multiply(Half.EIGHTH), FixedBase.BASE));
    }
    List<Point> all = new ArrayList<>(List.of(sums.evaluate()));
    all.addFirst(Point.sum(marked).subtract(blinders.add(blinders)));
    return all;
  }

  byte[] respond(byte[] bytes) {
    Committed commit = reached(committed);
    SlotRoles roles = commit.own.roles();
    if (!(EscrowCommitReply.decode(shape, roles.escrow().size(), bytes)
        instanceof EscrowCommitReply reply)) {
      throw new Malformed("a mask does not match its commitment");
    }
    challenged = reply;
    Weights weights =
        Weights.of(
            manifest,
            reached(opened).name,
            commit.slots,
            commit.veilHash,
            reply.shares(),
            reply.first());
    Scalar e = EscrowProof.e(weights.digest(), reply.o());
    Scalar blinding = commit.offset.blinding();
    for (int j : roles.fresh()) {
      blinding = weights.w(j).multiplyAdd(mask(j).blinding(), blinding);
    }
    List<Scalar> f = new ArrayList<>();
    for (int q = 0; q < shape.layout().sent(); q++) {
      f.add(commit.bits[q] ? e : Scalar.ZERO);
    }
    LinkScalars link =
        new LinkScalars(commit.own.ephemeral(), Scalar.ZERO).plus(e, commit.own.witness(weights));
    Responses responses = new Responses(f, Scalar.ZERO, e.multiply(blinding).negate());
    byte[] body =
        new EscrowResponse(new EscrowProof(reply.o(), responses, link), CHALLENGE).encode();
    return request(CastingRequest.Step.RESPOND, sealer, body);
  }

  byte[] finish(byte[] bytes) {
    Committed commit = reached(committed);
    EscrowCommitReply reply = reached(challenged);
    var sealed = EscrowSealReply.decode(shape, commit.own.roles().hasEscrow(), bytes);
    var proof = new EscrowProof(reply.o(), sealed.responses(), sealed.link());
    var ballot =
        new EscrowBallot(
            reached(opened).name,
            commit.slots,
            VEIL,
            reply.shares(),
            reply.first(),
            proof,
            sealed.seal());
    return sign(Label.BALLOT, ballot.unsigned());
  }

  private MaskOrder withOwnKey(MaskOrder order) {
    return new MaskOrder(order.wanted(), new WrapKey(BASE, kem.publicKey()));
  }

  private Mask mask(int authority) {
    MaskReply reply = Objects.requireNonNull(masks.get(authority));
    return new Mask(reply.mask(), reply.rho());
  }

  private byte[] request(CastingRequest.Step step, int recipient, byte[] body) {
    MemberMessage.Draft draft =
        CastingRequest.draft(key, step, recipient, reached(opened).name.id(), body);
    return sign(Label.REQUEST, draft.bytes());
  }

  private byte[] sign(Label label, byte[] bytes) {
    byte[] text = label.text().getBytes(UTF_8);
    MessageDigest hash = Primitives.own().sha512;
    ByteWriter head = new ByteWriter().raw(SIGNED).raw(BASE).raw(key.publicKey());
    hash.update(head.u8(text.length).raw(text).raw(manifest.id()).bytes());
    Scalar response =
        Scalar.reduceWide(hash.digest(bytes)).multiplyAdd(key.signing().scalar(), Scalar.ONE);
    ByteWriter signed = new ByteWriter(bytes.length + Sizes.SIGNATURE).raw(bytes);
    return signed.raw(BASE).raw(response.encode()).bytes();
  }

  private static <T> T reached(@Nullable T value) {
    if (value == null) {
      throw new Malformed("a step was taken out of turn, or a point is malformed");
    }
    return value;
  }
}
