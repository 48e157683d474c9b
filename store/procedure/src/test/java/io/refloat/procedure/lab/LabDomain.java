package io.refloat.procedure.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.procedure.Codec;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Waker;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Each note wakes itself as a key. Procedures are stored by number, so they may hold lambdas. */
public final class LabDomain implements Domain<Lab, String, String> {
  private final List<Procedure<Lab, String, String>> procedures = new ArrayList<>();

  private final Predicate<Lab> mayTwinLog;

  private Consumer<List<String>> beforeReplay = _ -> {};

  public LabDomain() {
    this(_ -> true);
  }

  private LabDomain(Predicate<Lab> mayTwinLog) {
    this.mayTwinLog = mayTwinLog;
  }

  /** One that has a single log until that note is made. */
  public static LabDomain twinningAfter(String note) {
    return new LabDomain(lab -> lab.notes().contains(note));
  }

  /** For a bug that only replay has. */
  public void beforeEachReplay(Consumer<List<String>> hook) {
    beforeReplay = hook;
  }

  @Override
  public void replay(Lab lab, List<String> notes) {
    beforeReplay.accept(notes);
    Domain.super.replay(lab, notes);
  }

  @Override
  public boolean mayTwinLog(Lab lab) {
    return mayTwinLog.test(lab);
  }

  @Override
  public Lab emptyState() {
    return new Lab();
  }

  @Override
  public void apply(Lab lab, String note, Waker waker) {
    lab.add(note);
    waker.wake(note);
  }

  @Override
  public Codec<String> changeCodec() {
    return new Codec<>() {
      @Override
      public byte[] encode(String note) {
        return note.getBytes(UTF_8);
      }

      @Override
      public String decode(ByteBuffer bytes) {
        return UTF_8.decode(bytes).toString();
      }
    };
  }

  @Override
  public Codec<Procedure<Lab, String, String>> procedureCodec() {
    return new Codec<>() {
      @Override
      public byte[] encode(Procedure<Lab, String, String> procedure) {
        procedures.add(procedure);
        return ByteBuffer.allocate(Integer.BYTES).putInt(procedures.size() - 1).array();
      }

      @Override
      public Procedure<Lab, String, String> decode(ByteBuffer bytes) {
        return procedures.get(bytes.getInt());
      }
    };
  }

  @Override
  public void writeSnapshot(Lab lab, OutputStream out) throws IOException {
    out.write(String.join("\n", lab.notes()).getBytes(UTF_8));
  }

  @Override
  public Lab readSnapshot(InputStream in) throws IOException {
    var lab = new Lab();
    new String(in.readAllBytes(), UTF_8).lines().forEach(lab::add);
    return lab;
  }
}
